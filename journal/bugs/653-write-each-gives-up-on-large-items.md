# 653. `write_each` gives up on small changes of many large items

**Open.** A model testing the Rust library and scripts found it. It needs no fault.

**How it shows.** It gives a time to live to 700 strings of 1 MB on an idle cluster, and a third to a half end as `NotApplied` after 5 s. It is promised to take as long as it needs. With 20 in each call, all are applied in 3.5 s.

**Cause, as read in the code.** `Group::weight` in `client/src/apart.rs` counts only the changes' own bytes. A lot is refused as too large and halved, and the halves run at once, each with up to 128 MiB of items.
One that misses its deadline isn't split or tried again, since `is_for_one` takes that for a cell that is down.

**The fix left to try.** No fix has been tried, for lack of time. After `TooLarge`, or a timeout beside a cell that answers, shrink that cell's lots and run one at a time, as the gateway does for pipelines.

**Test.** `finds/library/write_each_gives_up_on_large_items.py` is expected to fail. It builds a program on the library, so it runs only before a release. It was last run on the preview of 0.8, and the code of its cause hasn't changed since.

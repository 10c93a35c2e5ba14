# 652. `write_each` applies a key's later changes after one that was too large

**Open.** A model testing the Rust library and scripts found it. It needs no fault.

**How it shows.** A change of over 18 MiB that fills a hash ends as `NotApplied`. The next one, which marks the hash as complete, is applied. The library promises that no later change of that key is sent.
`NotApplied` also invites a retry that can never succeed.

**Cause, as read in the code.** The last arm of `Group::end` in `client/src/apart.rs` fails one part and goes on with `rest`. `write_each` then turns `Rejected` into `NotApplied`. `Limit::ClocksSetBack` takes the same arm.

**The fix left to try.** No fix has been tried, for lack of time. Fail `rest` too in those cases, or report them as a passed limit.

**Test.** `finds/library/write_each_goes_on_after_a_change_that_was_not_applied.py` is expected to fail. It builds a program on the library, so it runs only before a release. It was last run on the preview of 0.8, and the code of its cause hasn't changed since.

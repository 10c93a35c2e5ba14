# 643. `write_each` of a million fields of one hash causes elections

**Open.** A model testing the Rust library and scripts found it. It needs no fault.

**How it shows.** On a sound and idle cluster, 4 of 7 loads of 800,000 or a million fields ended as unknown for about half of them. The cell's term rose by 3 to 8, and another client's `SET` waited 2 to 3 s or failed.
With 4,000 fields in each call, all were applied and there was no election.

**Cause, as read in the code.** `Client::groups` in `client/src/apart.rs` never cuts one key's run. Only a refusal halves it, and the only bound is `ONE_KEY_BYTES_MAX`.
So one log entry has half a million steps, and applying it outlasts the election's timeout. `write` with as many operations on one key should do the same.

**The fix left to try.** No fix has been tried, for lack of time. Cut a run into pieces of one share at the start, in `Group::rest`. Let `Cutter::new` bound one key's steps too.

**Test.** `finds/library/bulk_load_of_one_key_stalls_its_cell.py` is expected to fail. It builds a program on the library, so it runs only before a release. It was last run on the preview of 0.8, and the code of its cause hasn't changed since.

# 656. A small transaction of `EXPIRE`s on large strings is aborted as too large

**Open.** A model testing the system's limits found it. It needs no fault, and 0.7 has it too.

**How it shows.** A `MULTI` of 140 `EXPIRE`s on strings of 1 MB gets `EXECABORT`, and changes nothing. With 100 it works, and so do all 140 outside a transaction. The manual lists no such limit.
Twenty `SETRANGE`s that each make 16 MB get the same.

**Cause, as read in the code.** `excess` in `router/src/operation/commit/mod.rs` bounds the changed items by the 128 MiB of `CHANGED_BYTES_MAX`, and a string counts whole when only its expiry changes.

**The fix left to try.** No fix has been tried, for lack of time. Store a new expiry as a patch.

**Test.** `finds/edges/expiries_in_a_transaction_pass_an_unlisted_limit.py` is expected to fail in CI.

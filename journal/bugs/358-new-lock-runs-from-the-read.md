# 358. A script's new lock runs from its read, if the script renews another for just as long

**Fixed.** A model testing [bug 259's fix](259-twins-expire-apart.md), which caused it, found it.

**How it showed.** A script reads one lock's `PTTL`, renews it, computes, and takes a second lock with the same time to live. That one lacked the script's running time: 226 to 705 ms in 10 of 10 tries.

**Cause.** Equal times to live now run from one instant. The renewed one ran from the reading, so that an expiry which is written back doesn't grow, and took the other along.

**Fix.** Both run from the commit, unless the renewed time to live is exactly the one that was read.

**Test.** `a_new_lock_runs_from_the_commit_beside_a_renewal_but_not_beside_a_life_that_is_written_back`, in `crates/script/src/attempt/tests.rs`, and the case `record/new_lock_runs_from_the_read`.

**Cost.** None.

# 517. A query pauses for 0.5 s, and may fail, after a prepared share has deleted an expired key

**Fixed.** A model that tried to break [stamps](../stamps.md) found it, and no release has it. Another model read the fix, and found no flaw.

**How it showed.** With [bug 514](514-older-commit-ends-a-querys-lock.md) fixed, queries of eight strings with short lives still took 0.6 s now and then, and one of 2,064 failed. No server had a fault.

**Cause.** A share that is only prepared waits for no stamp, since it was thought to change no key. But it deletes those that it finds expired. A read that went back past that change reported a missing stamp.
Its query then waited for leaders to find another counter, and never locked its keys.

**Fix.** The changes of an entry that needs no stamp aren't remembered. That ends their keys' chains, which is safe, and the query locks.

**Test.** `no_query_lacks_stamps_beside_commits_across_cells_that_find_keys_expired`, in the node's `commits/stamps.rs`, failed before. Four runs of 7 s on real servers then answered all 2,453 such queries, in 0.3 s at most.

**What is left.** That test keeps 48 writes under way on three keys, with lives of 10 ms. With 1, 3, 30 or 70 ms, some of those writes miss their deadline. That is [bug 526](526-commit-that-awaits-an-expiry-starves.md).

# 355. Concurrent large transactions that add nothing evict other keys

**Open.** A model testing the second round of fixes to eviction found it.

**How it shows.** Two cells of 10 MB were 86% full, and 16 clients each replaced 600 KB by as much under other names. About 2,440 of 7,300 sessions were evicted. 0.6 evicted 3,430.

**Cause,** as the finder read it in the code. A commit that others' reservations have crowded out makes the cell evict for all reservations, for a second.

**What was tried.** The first fix of bug 240 evicted nothing here, but concurrent `MSET`s in a full cache then failed 163 of 249 times. Mending that brought this back, and it is kept because it is still better than 0.6.

**What to try.** Let a commit that is crowded out wait for the others to settle, and credit a share with what it deletes, as bug 351 needs too.

**Test.** `caches/reservations_evict_sessions` in `checks/finds`, which is expected to fail.

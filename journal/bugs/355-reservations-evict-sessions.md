# 355. Concurrent large transactions that add nothing evict other keys

**Fixed.** A model testing the second round of fixes to eviction found it.

**How it showed.** Two cells of 10 MB were 86% full, and 16 clients each replaced 600 KB by as much under other names. About 2,440 of 7,300 sessions were evicted. 0.6 evicted 3,430.

**Cause.** Each commit reserved what it wrote, with no credit for what it deleted. One that others' reservations had crowded out made the cell evict for all reservations, for a second.

**What failed.** The first fix of bug 240 evicted nothing here, but concurrent `MSET`s in a full cache then failed 163 of 249 times. Mending that brought this back.

**Fix.** That of [bug 351](351-commits-of-several-shares-evict-in-vain.md). A commit that is crowded out is [pooled](../pools.md), and then needs only what it really adds. The rule that made reservations count is gone.

**Tests.** `needless_eviction::concurrent_commits_that_add_nothing_evict_nothing`, and `caches/reservations_evict_sessions`, in which all 192 transactions commit and no session is lost.

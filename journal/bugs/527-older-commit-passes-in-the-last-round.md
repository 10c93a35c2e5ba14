# 527. A query fails if an older commit passes its lock in its last rounds

**Fixed.** It is what is left of [bug 514](514-older-commit-ends-a-querys-lock.md), and came with [stamps](../stamps.md), so 0.7 doesn't have it. A model that read that fix found it. No answer is wrong.

**How it showed.** In [bug 526's workload](526-commit-that-awaits-an-expiry-starves.md), with lives of 30 to 70 ms and reads that were 6 to 18 ms on their way, 20 of 249 queries had keys without an answer.
No server had a fault. Before stamps, at `2cd56dcd`, all 240 were answered.

**Cause.** We traced one. Its three rounds under the lock took 77 ms, and a lock is firm for 50. A commit that had yielded for a second came back with its own rank, which was far older than the query's.
It passed the lock, and changed a key during the sixth round. The query then failed after 0.26 s, though it had over 2 s left. 0.7 would have asked again.

**Tried.** With locks that are firm for 100 ms, 8 of 446 queries failed, over nine lives from 1 to 200 ms. With 200 ms, 7 of 429 did, against 20 of 407 today. That is no cure, and older commits would wait as much longer, so we kept 50.

**Fix.** Commits no longer yield on a healthy cluster, so they seldom come with an old rank. A query whose locks are passed all the same takes them again, up to three times. [The line for a busy key](../the-line-for-a-busy-key.md) has the options and figures.

**Test.** `a_query_of_its_keys_is_answered_meanwhile`, in the node's `commits/stamps.rs`, failed before, and `a_query_whose_locks_are_passed_takes_them_again` fails without the second part. We haven't tried real processes.

# 197. A follower dates an expiry by its own clock, and a query is torn

**Fixed.** Found by the simulation's `--workload expiries`, in 1 to 3% of its seeds. No release made this promise.

**How it showed.** Keys of several cells had one expiry, and a query found some of them and not the others.

**Cause.** A reply says the time of day as of which it shows keys as expired, and the router asks other cells again if their keys have expired by then. Clocks of one cell may differ by 20 ms.
So a follower showed its leader's delete, but gave its own earlier time.

**Fix.** Each replica remembers the latest expiry for which it has deleted an item, and gives no earlier time. It ignores one that is over a second ahead, since a clock has then been set back.
It is kept in memory only. So a replica that has just restarted, or copied its table, relies on that having taken longer than the clocks differ.

**Test.** `no_query_is_torn_at_a_follower_whose_clock_is_a_little_behind_its_leaders`, in `crates/node/tests/cluster/commits/expiry.rs`.

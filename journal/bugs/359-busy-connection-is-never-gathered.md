# 359. The reads of a connection with a deep backlog aren't gathered

**Fixed.** A model testing bug 218's fix found it. That fix caused it.

**How it showed.** One connection kept 200 `MGET`s of 100 keys in flight. After 10 s each group was still in all three cells, in three runs of three. After 20 s it was in 2.66, 1.0 and 3.0. On 0.6 it was in one.

**Cause.** A backlog of over 4,096 keys went at once as one query, which tells placement nothing.

**Fix.** Its queries stay apart, and go in waves of 4,096 keys within their one batch (`crates/redis/src/waves.rs`). The proof that they are one snapshot never needed them to begin together: each must have heard, before it began, of every write that any of them saw.
Once that fails, or an eighth of the deadline has passed, no more waves are sent and the run goes as one query. So placement always learns from the first wave, and a busy run wastes only that.

The case now has 1.14 cells for each group after 5 s, and 1.0 after 10 s. Beside a writer it has 1.16 after 10 s.

**An option that lost.** One query could carry each command's summary. That needs a new request, and such a query would still use no bundles. It wasn't built.

**Test.** `placement_learns_from_the_queries_of_a_deep_backlog`, in `crates/redis/src/connection/tests.rs`. The case `transactions/busy_connection_is_never_gathered` depends on the machine's speed, so CI leaves it out.

**Cost.** A long run takes up to 17 round trips in place of one, as it did in 0.6. One whose keys are being written is read once, and a wave or more besides.

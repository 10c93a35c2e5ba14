# 120. Many writes that yield a large item end as `UNKNOWN`, with no fault

**Fixed.** Found during the work on other fixes.

**How it showed.** 200 clients each sent `WATCH`, `MULTI`, `GETEX` and `EXEC` on one key of 1 MB. 80 of 3,400 got `UNKNOWN`, and the leader logged that it had cut off a caller.

**Cause.** A server stops reading a connection whose replies are backed up. But hundreds of short writes had been read already, and waited outside the log. Their results can't be refused, and passed the
64 MiB at which a connection is cut off.

**Fix.** While a connection has 16 MiB unsent, or any while all have 128 MiB, its writes are refused before they enter the log (`crates/server/src/unsent.rs`). Its router sends them again. With 300 clients, none got `UNKNOWN`.

**Test.** `writes_that_yield_a_large_item_are_refused_once_their_routers_replies_are_backed_up`, in `crates/node/tests/cluster/stalls.rs`, and the one in `unsent.rs`.

**Cost.** A lock for each large reply, and for each turn of a server. What a link can't carry within the deadline now ends as `UNAVAILABLE`.

**Review.** A review found a way round: a transaction that reads a field of 16 KB 200 times. It was weighed as one pass over its item, so hundreds were in the log before any reply was, and 197 of 200 got `UNKNOWN`.
A write now weighs as many copies of its item as it may yield (`crates/cell/src/backlog/work.rs`), and none did. So fewer of such transactions share the log. The test is `and_so_are_those_that_yield_a_small_item_many_times`.
Beside a gateway that was paused with 300 such writes, another's writes and scripts on that key went on.

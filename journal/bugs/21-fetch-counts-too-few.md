# 21. `HUDDLE.FETCH` reports too few servers

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `fetch_leaves_out_a_dropped_try`: in front of an `MGET` of 32 MiB it said 2, and its keys went to 3 or 4 servers.

**Cause.** A chunk whose values are too large is dropped and sent again. Only `HUDDLE.LAST` counted the servers of the dropped try.

**Fix.** Both report the same count.

**Test.** `a_fetch_counts_the_servers_of_a_try_that_was_dropped`, in `crates/gateway/src/chunk/tests.rs`.

**Cost.** None.

**Review.** A review followed dropped tries through cuts, waits for room and backlogs, reran the case, and found no hole.

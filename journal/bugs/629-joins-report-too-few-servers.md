# 629. A query of large unions reports too few servers

**Fixed.** A model testing the clients found it, by following an earlier tester's lead. `09068f24` has it too.

**How it showed.** With no fault, `HUDDLE.LAST` gave four servers where a packet capture counted six, after several `SINTERCARD`s whose items didn't fit in one reply.

**Cause.** Such a run first reads only digests, and each command then reads its items again, maybe from other replicas. Those reads noted no servers, and a `HUDDLE.LAST` behind them had its answer before they began.

**Fix.** They note their servers for the query, and a query that waits for a join is counted when it is answered. Other queries pay nothing.

**Test.** `so_it_does_the_servers_from_which_its_joins_read_their_items_again`, in `crates/redis/src/connection/tests.rs`.

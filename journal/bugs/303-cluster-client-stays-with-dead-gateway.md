# 303. Several cluster clients never turn to their second gateway

**Open.** A model testing the library and stock clients found it.

**How it shows.** After its gateway was killed, phpredis, redis-rb and node-redis 4 never used the other. Rust's synchronous cluster client did the same in one later run. If the gateway only lost its servers, no client moved.

**Cause,** as the finder read it in the code. Standbys are named only to redis-py. A gateway that is cut off answers `UNAVAILABLE`, which no client takes for a node's failure.

**What to try.** Have all gateways give one view with standbys, and have one that is cut off answer `MOVED` or stop listening. No fix has been tried.

**Test.** `library/cluster_client_stays_with_dead_gateway` in `checks/finds`, which is expected to fail.

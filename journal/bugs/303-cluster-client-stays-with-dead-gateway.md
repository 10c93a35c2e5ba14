# 303. Several cluster clients never turn to their second gateway

**Open.** A model testing the library and stock clients found it.

**How it shows.** After its gateway was killed, phpredis, redis-rb and node-redis 4 never used the other. Rust's synchronous cluster client did the same in one later run. If the gateway only lost its servers, no client moved.

**Cause,** as the finder read it in the code. Standbys are named only to redis-py. A gateway that is cut off answers `UNAVAILABLE`, which no client takes for a node's failure.

**Options.** These were only weighed. None has been built or run.

| option | its danger |
|---|---|
| Name the standbys as replicas to every client | One that refreshes from any node [changes connections with commands in flight](../cluster-mode.md#when-a-gateway-dies), which breaks their order. It should help only clients that refresh after a failure. |
| Name them as further primaries | A client that asks every primary would scan and count each key twice. |
| All gateways give one view, with one primary | That one gets all the load. One primary for each client's address would spread it, if the gateways agree on who is alive. This is the one to try, and it should mend bug 321 too. |
| A gateway that is cut off answers `MOVED` | It must know that the other isn't cut off too, or clients go round in circles. It also can't tell a cluster client's connection from a standalone one's. |

**Test.** `library/cluster_client_stays_with_dead_gateway` in `checks/finds`, which is expected to fail.

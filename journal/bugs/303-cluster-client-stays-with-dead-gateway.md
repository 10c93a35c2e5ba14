# 303. Several cluster clients never turn to their second gateway

**Partly fixed.** A model testing the library and stock clients found it.

**How it shows.** After its gateway was killed, phpredis, redis-rb and node-redis 4 never used the other. Rust's synchronous cluster client did the same in one later run. If the gateway only lost its servers, no client moved.

**Cause,** as the finder read it in the code. Standbys are named only to redis-py. A gateway that is cut off answers `UNAVAILABLE`, which no client takes for a node's failure.

**Options.** Only the first was built, and only for redis-rb.

| option | its danger |
|---|---|
| Name the standbys as replicas to every client | One that refreshes from any node [changes connections with commands in flight](../cluster-mode.md#when-a-gateway-dies), which breaks their order. It should help only clients that refresh after a failure. |
| Name them as further primaries | A client that asks every primary would scan and count each key twice. |
| All gateways give one view, with one primary | That one gets all the load. One primary for each client's address would spread it, if the gateways agree on who is alive. But a client might be sent to a gateway that it was never given, and can't reach. |
| A gateway that is cut off answers `MOVED` | It must know that the other isn't cut off too, or clients go round in circles. It also can't tell a cluster client's connection from a standalone one's. |

**Fix.** The standbys are now also named to a client that gives no library's name, asks in small letters and isn't ioredis. That is redis-rb 4.

We ran the same clients against Redis, as a cluster of one primary and one replica. We killed the primary, and promoted the replica. Each had 20 s, in one run.

| client | Redis | Huddle |
|---|---|---|
| redis-py, redis-rb 4.8, ioredis, node-redis 6 | served again | served again |
| phpredis 5.3.7, node-redis 4 | never | never |

**What is left.** The last two ask for the slots again only if a live primary redirects them, and the second row above says why there is no other primary. Every client still stays with a gateway that is cut off.
To redirect safely, that gateway must ask another whether it serves, and gateways have no link to each other. That wasn't built.

By its source, phpredis tries every other *primary* once its own has failed. So naming a standby as the primary of a single slot would move it. But its `_masters()` would then list both, and the usual loop over those would count each key twice.
That trades an outage for a wrong answer, so we didn't build it.

**Test.** `library/cluster_client_stays_with_dead_gateway` in `checks/finds`. It passes with `--without-php`, and its other forms are expected to fail.

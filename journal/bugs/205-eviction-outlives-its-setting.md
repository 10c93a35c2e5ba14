# 205. A cell goes on evicting after `CONFIG SET` has ended that

**Fixed,** before any release had eviction. It lost writes. Found by an independent test on real processes.

**How it showed.** One cell was cut off from the other servers, but not from gateways. Ending eviction got `OK`. Of 1,500 keys that were written 10 s later, with no expiry, 289 were evicted.

**Cause.** The coordinator waited only for the servers that it heard from, and the gateway answered `OK` for a pending order too.

**Fix.** A change of the policy or of the caches is done only once every seated server has the map. Otherwise it gets `UNKNOWN`, with the reason. A majority of each cell isn't enough, since a server that returns with an old map may lead.
We didn't stop eviction while the coordinator is silent: that would rest on a clock, and would fill every cache whenever the coordinator is down.

**Test.** `the_end_of_eviction_is_confirmed_only_once_every_server_has_heard`.

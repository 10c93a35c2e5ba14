# 376. Restores that run at once push earlier keys out

**Fixed.** A model testing the operator's tools found it.

**How it showed.** Eight shards of a backup were restored at once, into a cluster with 10 MB left below its `maxmemory`. Earlier sessions were evicted. One run of all shards stopped in time.

**Cause.** Each process took all the room that it had measured for its own.

**Fix.** One cell's leader lists the writes that tools are about to send. A tool announces its write, measures the room, and goes on only if that also covers the writes ahead of it. This replaces each process's own accounts. The list is in memory, so if that leader changes, the writes then under way may still pass the room. The restore then fails, as it does if other clients fill the cluster.

**The option that lost,** on paper: have each cell refuse a load that passes its room. No cell knows the room below `maxmemory`, which is the whole cluster's.

**Tests.** `tools/shards_push_earlier_keys_out`, and the cell's `announced_loads::`.

**Cost.** In a cluster that evicts, each batch takes up to three more round trips.

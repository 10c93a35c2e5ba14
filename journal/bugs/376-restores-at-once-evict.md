# 376. Restores that run at once push earlier keys out

**Fixed.** A model testing the operator's tools found it.

**How it showed.** Eight shards of a backup were restored at once, into a cluster with 10 MB left below its `maxmemory`. Earlier sessions were evicted. One run of all shards stopped in time.

**Cause.** Each process took all the room that it had measured for its own.

**Fix.** One cell's leader lists the writes that tools are about to send. A tool announces its write, measures the room, and goes on only if that also covers the writes ahead of it. This replaces each process's own accounts.

**What that left.** The list is in memory, so a new leader forgot the writes that were under way. It now says that everything may be ahead, until its predecessor's entries have lapsed. So does a cell that takes the list over from a drained one. A leader without a lease lists nothing.
An entry also lapsed if its tool was paused, or its link slow, for 15 s. So the gateway announces the write again once it has arrived, and measures the room again.

**The option that lost,** on paper: have each cell refuse a load that passes its room. No cell knows the room below `maxmemory`, which is the whole cluster's.

**Tests.** `tools/shards_push_earlier_keys_out`, `backups::a_load_that_was_announced_to_one_leader_counts_under_the_next`, and the cell's `announced_loads::`.

**Cost.** In a cluster that evicts, each batch takes up to five more round trips. If it has keys that may be evicted, restores and imports pause for 15 s after an election in its first cell.

# 175. Three machines wait for a fourth that was retired long ago

**Fixed.** Found by a tester of the core.

**How it showed.** One of three servers was replaced, and switched off. Later all three present ones were killed, and one came back empty. A minute later nothing was served. No data was lost.
A spare that once ran has the same effect.

**Cause.** An empty host of the coordinator without a leader needs [one server outside the group](../rejoining.md#confirmation) to say that it has no later map, if the map lists any. The map never dropped a server.

**Why it waits.** A is empty, B and C have disks, and their map lists D, which is silent. These two histories look the same to all three:

1. D was retired. A lost its disk in a power cut.
2. D came back as a spare. B was backed up. C died, and D took its seat. A was replaced by a new machine, and emptied. Writes were saved. B was restored, and A, B and C start before the others.

Going on in the second gives old values, and confirms writes that are then lost. That is [bug 3](03-backup-and-two-former-members.md), which is open only where the map lists no other server. Ending this wait would open it for more clusters.
That D was replaced or its disk released proves nothing, since it may get a seat again.

**Fix.** `huddle admin retire ID` takes a server out of the map, which every server then syncs. It is refused while that server has a seat, is heard, or has a disk that its successor may need.
It bars nobody: a retired server that starts is listed again, as any new spare is. So the cluster is then exactly one that never had a fourth, and the second history takes more bad disks than [the promises assume](../../docs/promises.md#what-the-promises-assume).
A server that is only switched off is still waited for. Starting it, or `huddle recover`, ends that wait.

**Not chosen.** Dropping a silent spare after some time. It would vanish from the status, which is where an operator learns that the cluster has no spare.

**Test.** `an_empty_disk_catches_up_after_a_power_cut_without_a_retired_server` and the two beside it, in `crates/node/tests/cluster/witnesses.rs`.

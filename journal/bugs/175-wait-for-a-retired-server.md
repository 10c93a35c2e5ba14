# 175. Three machines wait for a fourth that was retired long ago

**Open.** Found by a tester of the core.

**How it showed.** One of three servers was replaced, and switched off. Later all three present ones were killed, and one came back empty. A minute later nothing was served. No data was lost.
A spare that once ran has the same effect.

**Cause.** An empty host of the coordinator without a leader needs [one server outside the group](../rejoining.md#confirmation) to say that it has no later map, if the map lists any. The map never drops a server.

**Why it stays.** A is empty, B and C have disks, and their map lists D, which is silent. These two histories look the same to all three:

1. D was retired. A lost its disk in a power cut.
2. D came back as a spare. B was backed up. C died, and D took its seat. A was replaced by a new machine, and emptied. Writes were saved. B was restored, and A, B and C start before the others.

Going on in the second gives old values, and confirms writes that are then lost. That is [bug 3](03-backup-and-two-former-members.md), which is open only where the map lists no other server. Ending this wait would open it for more clusters.
That D was replaced or its disk released proves nothing, since it may get a seat again. It would take an order that bars a server for good. We have built none, and it would leave such a cluster as exposed as one that never had a fourth.

**What was done.** The log and the guide say what ends the wait: start any other server of the map, even a retired one, or else run `huddle recover`. A spare that keeps running avoids it.

**Test.** `an_empty_disk_catches_up_after_a_power_cut_without_a_retired_server` is expected to fail, and `the_retired_server_or_the_override_ends_that_wait` tries both ways out. They are in `crates/node/tests/cluster/witnesses.rs`.

**Cost.** The cluster is down until its operator acts.

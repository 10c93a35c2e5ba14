# 97. Two servers that were only out of reach during an override serve old values

**Fixed in part.**

**How it showed.** In a review, on real processes under load. Two servers of a cell were cut off, and the third was overridden beside a new machine. When the cut ended, the old two got passes from other
cells, and served for 0.2 s, until they heard from the third. A key read 36 after 77 was saved. If they can't reach the third, they go on.

**Cause.** Other cells vouch for a cell, whichever of its histories asks.

**Fix.** The first step of the recovery after an override waits for two servers of every cell. So at most one server of a sound cell can miss it. One that did takes a pass only from a server of
its own cell, until one has shared it 8 s later (`crates/node/src/roll_call.rs`). Two that were left behind have none to share.

**Still open.** They serve if they restart after they got the new map and before they heard from the third, or return while the recovery is at its first step. In a cluster of one or two cells they never lose their passes.
So the guide says to stop them, and move their folders aside. Left to try: record the doubt in the folder, and name the overridden cell's term in the map.

**Test.** `two_servers_that_were_cut_off_during_the_override_…`, in `crates/node/tests/cluster/overrides.rs`. The one with a restart is expected to fail.

**Cost.** A new wait. Two servers of a *sound* cell can both seem to have missed an override, if one was down and the other comes back from an old backup. If the third dies within 8 s, they stop until
it returns, or one of them is restarted.

**Review.** A second review tried a peer's death just after such a server's return, two overrides in a row, an override on a disk that had missed one, and a new cell that was down. It found only that wait.

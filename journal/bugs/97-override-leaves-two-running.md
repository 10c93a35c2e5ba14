# 97. Two servers that were only out of reach during an override serve old values

**Fixed in part.**

**How it showed.** In a review, on real processes under load. Two servers of a cell were cut off, and the third was overridden beside a new machine. When the cut ended, the old two got passes from other
cells, and served for 0.2 s, until they heard from the third. A key read 36 after 77 was saved. If they can't reach the third, they go on.

**Cause.** Other cells vouched for a cell, whichever of its histories asked.

**Fix.** The map [names each cell's history](../recovery.md#after-the-override), by how many overrides it has had. A server whose term shows fewer serves nothing, reports nothing and vouches for nobody, also after a restart.
Other cells vouch only for a server that has that map. The new history serves only once the old one's passes have run out.

**Still open.** Two servers that keep running, and hear from nobody who has the map, go on in a cluster of one or two cells, or beside half of the cells. [No rule can stop them](../recovery.md#what-no-rule-can-do).
Two overrides of one cell get the same number if the second is made on a disk that missed the first, and hears of it from nobody before it acts. The servers of the first must then be stopped by hand.

**Test.** `crates/node/tests/cluster/left_behind.rs`. `two_servers_that_hear_from_nobody_…` is expected to fail.

**Cost.** An overridden cell serves 10 s later, unless it is the only one. From then on every recovery takes at least that long. In format 7 the map's losses have an entry for each history that was given up, which earlier gateways
show as a lost cell. Cells' numbers end at 32,766.

**What failed.** At first a server only doubted itself, in memory, if it had missed the first step of the recovery. A restart ended the doubt, and a sound cell could fall under it.

# 507. In a cluster's first second, a write gets `FULL` for room that guests take

**Open.** A model found it while checking [bug 496](496-gathering-fills-a-cell.md)'s fix. Nothing is lost.

**How it showed.** Just after `huddle up`, `HUDDLE.MOVE` filled one of four cells. A write to it got `FULL` in 4 of 6 runs, though the others were empty. It fitted half a second later.

**Cause, as read in the code.** A cell takes the others' room from the coordinator's last list, and the first list has only the cells that had reported by then. The rest count as closed.
A coordinator's new leader may send such a list too, which wasn't tried.

**A possible cure.** Let the list tell an unheard cell from a closed one, and have the write tried again beside an unheard one.
Trying again whenever no other cell is open would be wrong: beside a drain that can't end, a full cell would never say `FULL`.

**Test.** `finds/mixes/young_cluster_says_full.py`.

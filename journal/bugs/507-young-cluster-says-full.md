# 507. In a cluster's first second, a write gets `FULL` for room that guests take

**Fixed.** A model found it while checking [bug 496](496-gathering-fills-a-cell.md)'s fix. Nothing is lost. Nobody else has checked this fix.

**How it showed.** Just after `huddle up`, `HUDDLE.MOVE` filled one of four cells. A write to it got `FULL` in 4 of 6 runs, though the others were empty. It fitted half a second later.

**Cause.** A cell takes the others' room from the coordinator's last list, and the first list has only the cells that had reported by then. The rest count as closed.
A coordinator's new leader sends such a list too.

**Fix.** In a leader's first 3 s, the list says whether it still awaits some cell's report. A write that guests could make room for is then tried again. After that an unheard cell is down, and counts as closed.
Trying again whenever no other cell is open would be wrong: beside a drain that can't end, a full cell would never say `FULL`.

**Tests.** `nor_is_one_that_comes_before_the_coordinator_has_heard_the_other_cells` and `a_write_does_not_wait_for_the_room_of_cells_that_stay_unheard`, in the node's `room_for_writes::`, and `finds/mixes/young_cluster_says_full.py`.

**Cost.** If a cell is down at an election, such a write to a full cluster can get `UNAVAILABLE` in place of `FULL` for those 3 s.

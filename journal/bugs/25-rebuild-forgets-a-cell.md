# 25. `rebuild-coordinator` forgets a running cell

**Closed in 0.6** (see the end). **Fixed in part in 0.5.** Found by the reviews and tests of 0.4.

**How it showed.** `rebuild_forgets_a_running_cell`: a saved key read as absent. `old_coordinator_was_only_cut_off`: the next `add-cell` had the forgotten cell's disks deleted.

**Cause.** A cell became active though no other cell knew of it. A rebuild started from whatever servers answered. Disks were deleted by the cell's number alone.

**Fix.** An added cell holds nothing until two servers of every cell have synced a map that lists it (`crates/coordinator/src/spread.rs`). A rebuild needs a cell with a leader and two
servers that answer. A rebuilt coordinator waits for a cell that its map calls new, since it may be active. It deletes only the disks of known former holders, and adds no cell
while a server has a disk of one that it doesn't know. That only kept the disks of a cell that a coordinator of 0.4 added, as a tester of the operator's tools found. So upgraded servers
[refuse a map without their cell](177-rebuild-from-an-overridden-map.md) below format 7 too (`a_rebuild_during_an_upgrade_forgets_no_active_cell`).

**Still open.** Servers of 0.4 or 0.3 still take such a map, and we can't change what they do. `bug_25_nor_one_whose_servers_run_an_earlier_release` is expected to fail.

**Test.** In `crates/node/tests/cluster/rebuilds.rs`: `an_added_cell_holds_nothing_…`, `a_recovery_waits_for_a_cell_…` and `the_disks_of_a_cell_that_a_rebuild_forgot_…`.

**Cost.** An added cell stays new while another cell has two servers down. If no active cell is left, a write-off activates it. A rebuild is refused while no cell has a leader, and from a
gateway of an earlier release. Every server syncs the map when a cell is added. After a rebuild, a server that was replaced before it, and not last, may keep its old disk.

**Review.** A review followed the guide through a rebuild and a write-off on real processes, under writes, reads and moves, with the lost servers dead, paused and cut off in turn. Every key was right. It reproduced a sibling, bug 95.

**Closed.** What was left needed servers with an earlier program. That can no longer arise, since 0.6 [speaks only format 8](../no-mixed-releases.md), and exchanges nothing with an earlier program. The tests that mixed releases are gone.

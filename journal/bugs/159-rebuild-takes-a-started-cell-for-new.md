# 159. After a rebuild, a cell with data is taken for a new one, and starts again empty

**Closed in 0.6** (see the end). **Fixed in part in 0.5:** not while the coordinator's leader runs an earlier release.

**How it showed.** Found by a tester of the operator's tools. A cell was added, started, and confirmed writes, while cell 1 was cut off. The coordinator was lost, and rebuilt from cell 1's map, which called the cell `new`.
That cell was down, so the operator replaced its three servers. The spares started it empty, its keys read as absent, and its three sound disks were deleted.

**Cause.** A new cell's seats move without any check, and it may start from three empty disks. Both rest on a cell never becoming new again, which a rebuild makes untrue.
Three emptied folders did the same without a `replace`.

**Fix.** A rebuild marks the cells that its map shows as being added (`CellEntry::IN_DOUBT`). Such a cell *may have started* (`Map::may_have_started`).
Its seats move only as an active cell's do, and it doesn't start from empty disks. The refusal and the status say so.

An override can revive a disk of the coordinator that calls a started cell new, too. Its leader sees the override in its own term, and marks those cells in its first entry (`coordinator/src/memory.rs`).
The coordinator's table says in which history that was done, so that no later leader marks a cell that was added since. A recovery waits for a marked cell.

Below format 7 nothing can be marked. So a coordinator that was rebuilt or overridden adds no cell then, and marks every new one as it raises the format.
While a cell lacks its mark, and always for one of the cluster's first cells, the leader answers no heartbeat of its servers that haven't caught up. Empty disks start nothing without that answer, also on an earlier release.
`key_counts` and `shows_all_losses` no longer skip a cell that the map shows may have started.

**Failed attempts.** The first fix marked the cells that were added *after* a rebuild, with a high generation of their seats. A tester of that fix let a stray rebuild add a cell. One of its servers later got a seat in the true cell of that number,
where its old disk's generation outranked the map's, and unseated the other two for good. The same tester found the cases of the override and of format 6.
For the latter we marked every new cell of a rebuilt cluster when the format was raised. A cell that was added just before then never started, and the simulation found a cluster that stayed down (`--wide --repairs`, seed 76).
The second fix guarded only the seats in those two cases. Now no such cell is added, and the simulation's operator writes off one that never started, as the status says.

**Test.** `a_cell_that_only_a_rebuild_calls_new_…`, `nor_does_it_start_from_empty_disks_…` `a_cell_that_only_a_revived_coordinator_…` and the tests after it, and `below_format_7`, in `crates/node/tests/cluster/rebuilds.rs`,
and `the_disk_of_a_cell_that_a_stray_rebuild_added_…` in `stray_rebuilds.rs`.

**Cost.** A cell that really hadn't started when the coordinator was lost or overridden never does: the operator stops its servers, writes it off, and adds another. That happened in 6 of 1,000 seeds with `--wide --repairs`.
Until then recoveries and backups wait for it, and after a cold start so may the other cells. If it has two hosts of the coordinator, that must be rebuilt first.
During an upgrade, a coordinator that was ever rebuilt or overridden refuses `add-cell`. A cell that one of an earlier release adds after a rebuild doesn't start on upgraded servers, and must be written off.
No new message or field: the mark is an empty run of founding slots. In format 7 such a coordinator has one more key in its table.

**What is left.** While the coordinator's leader runs an earlier release, it confirms the map as it always did. Only upgraded servers then refuse to start empty, and only after a rebuild, since no map shows an override.
Nothing that an upgraded server sends could stop an earlier leader and three earlier servers. `below_format_7::nor_does_it_after_an_override_on_an_earlier_release` is expected to fail.

**Not chosen.** Spreading the cell's start before it gets anything needs one more stage in the map, which earlier routers read.

**Closed.** What was left needed a coordinator's leader with an earlier program. That can no longer arise, since 0.6 [speaks only format 8](../no-mixed-releases.md), and exchanges nothing with an earlier program. The tests that mixed releases are gone.

# 159. After a rebuild, a cell with data is taken for a new one, and starts again empty

**Fixed in part.** It can still start from three empty folders after an override, or after a rebuild below format 7.

**How it showed.** Found by a tester of the operator's tools. A cell was added, started, and confirmed writes, while cell 1 was cut off. The coordinator was lost, and rebuilt from cell 1's map, which called the cell `new`.
That cell was down, so the operator replaced its three servers. The spares started it empty, its keys read as absent, and its three sound disks were deleted.

**Cause.** A new cell's seats move without any check, and it may start from three empty disks. Both rest on a cell never becoming new again, which a rebuild makes untrue.
Three emptied folders did the same without a `replace`.

**Fix.** A rebuild marks the cells that its map shows as being added (`CellEntry::IN_DOUBT`). Such a cell *may have started* (`Map::may_have_started`).
Its seats move only as an active cell's do, and it doesn't start from empty disks. The refusal and the status say so.
An override can revive a disk of the coordinator that calls a started cell new, too. So the seats of every new cell are guarded until the recovery that follows an override ends, which waits for that cell's servers.

**Failed attempts.** The first fix marked the cells that were added *after* a rebuild, with a high generation of their seats. A tester of that fix let a stray rebuild add a cell. One of its servers later got a seat in the true cell of that number,
where its old disk's generation outranked the map's, and unseated the other two for good. The same tester found the cases of the override and of format 6.
For the latter we marked every new cell of a rebuilt cluster when the format was raised. A cell that was added just before then never started, and the simulation found a cluster that stayed down (`--wide --repairs`, seed 76).

**Test.** `a_cell_that_only_a_rebuild_calls_new_…`, `nor_does_it_start_from_empty_disks_…` and `a_cell_that_only_a_revived_coordinator_…` in `crates/node/tests/cluster/rebuilds.rs`,
and `the_disk_of_a_cell_that_a_stray_rebuild_added_…` in `stray_rebuilds.rs`.

**Cost.** A cell that really hadn't started when the coordinator was lost never does: the operator stops its servers, writes it off, and adds another. If the latest rebuild was below format 7, every new cell keeps its seats, so one that can't start must be written off too.
No new message or field: the mark is an empty run of founding slots.

**What is left.** In two cases only the seats are guarded, and the cell starts if all three of its folders are empty. Its keys then read as absent, or have old values.

- After a rebuild below format 7, which marks nothing, since an earlier coordinator would take the mark for slots. The two tests in `rebuilds::below_format_7` are expected to fail.
- After an override. The coordinator takes orders before it hears of the override, so a mark made then could come too late, and so can the guard of the seats. `nor_does_that_one_start_from_empty_disks` is expected to fail.

**Not chosen.** Spreading the cell's start before it gets anything needs one more stage in the map, which earlier routers read.

# 159. After a rebuild, a cell with data is taken for a new one, and starts again empty

**Fixed.**

**How it showed.** Found by a tester of the operator's tools. A cell was added, started, and confirmed writes, while cell 1 was cut off. The coordinator was lost, and rebuilt from cell 1's map, which called the cell `new`.
That cell was down, so the operator replaced its three servers. The spares started it empty, its keys read as absent, and its three sound disks were deleted.

**Cause.** A new cell's seats move without any check, and it may start from three empty disks. Both rest on a cell never becoming new again, which a rebuild makes untrue.
Three emptied folders did the same without a `replace`.

**Fix.** A cell that a rebuilt coordinator adds gets the rebuild's version as the first generation of its seats. A `new` one with a lower generation *may have started* (`Map::may_have_started`).
Its seats move only as an active cell's do, and it doesn't start from empty disks. The refusal and the status say so.

**Test.** `a_cell_that_only_a_rebuild_calls_new_…` and `nor_does_it_start_from_empty_disks_…` in `crates/node/tests/cluster/rebuilds.rs`.

**Cost.** A cell that really hadn't started when the coordinator was lost never does: the operator stops its servers, writes it off, and adds another. No new message or field.
Below format 7 an added cell isn't marked, since earlier programs would take its holders for successors. So in a cluster that was ever rebuilt, a cell that was added below format 7 and can't start must be written off too.

**What is left.** If the rebuild itself was below format 7, only the seats are guarded. Such a cell still starts if all three of its folders are emptied, as one that was added afterwards must.

**Not chosen.** Spreading the cell's start before it gets anything needs one more stage in the map, which earlier routers read.

# 334. A salvage can bring deleted keys back, apply a failed write, and leave half a transaction

**Partly fixed.** The simulation of recoveries found it. For what is left, no fix is possible while a write is confirmed by two disks, and both are lost.

**How it showed.** After a cell went on from one disk, a deleted key returned, and a write took effect whose client had been told that it failed. A transaction kept only its shares in other cells. The plan warns of all three.

**Cause.** Each has a twin history, in which the surviving disks are the same, and the opposite is right.

| the disk | one history | its twin |
|---|---|---|
| has a key | The two lost disks confirmed its delete. | Nothing happened after this disk's last entry. |
| ends with a write | Its server led and was cut off. The other two went on without that entry, and refused the write. | A lost disk had the entry too, and the write was confirmed. |
| lacks a share, which other cells have applied | Only the lost disks had that share's values. | None is needed: the values are gone. Undoing the other shares would lose whole cells' confirmed writes, and all that was built on them. |

**What we considered.** Dropping every key, or the log's end, makes the first history right and loses confirmed data in the twin. Keeping each transaction's values in all of its cells would restore a share, but not the earlier lost writes that it was computed from.
Until an operator applies a plan, the cell answers nothing. So the choice that remains is that of the operator, between a salvage and a backup.

Other cells can't help with deleted keys. A cell must confirm a delete while all others are dead or out of reach, and they then have the same state in both histories. If they are up, they would need every deleted key's name before each reply, which is a fourth replica.

**What the proof didn't cover.** A commit's deciding cell was lost, or salvaged from before the decision. One whole cell had heard the verdict, and applied its share. Another whole cell still had its share prepared, and dropped it. There the survivors had all that was needed.

**Fix.** A Settle now names the commit's other open shares, and its cell keeps the verdict for them (`cell/src/state/commits/heard_verdicts.rs`). In a mend, every cell passes on what it has heard from lost and salvaged cells, before the step `Settle` ends.
Until then no share of such a cell is dropped, and that cell cancels nothing. A verdict names the entry that prepared each share, so a late copy of a share still takes no effect.
It is kept until its lane is used again, or its deciding cell says that all is settled. No timer would do, since an operator may take days.

**Options that lost.** Cells could be asked for a verdict by the commit's id alone, which needs no list. But they couldn't tell a late copy from the share that was decided. Confirming a commit only once all shares are settled would cover more, but adds a third sync to every commit on several cells, and a cell that dies just then would make it `UNKNOWN`.

**What is left of that.** If no other cell has heard the verdict, a whole cell drops its share. Since [bug 582](582-whole-cell-drops-a-confirmed-share.md), no such commit has been confirmed.
A refusal isn't passed on, so a write that the salvaged disk revives may take effect in only some cells. Nor is a verdict kept beyond the drain of the cell that heard it.

**Tests.** `commits::recoveries::whole_cells_keep_all_their_shares_…` and `so_they_do_if_the_deciding_cell_is_salvaged_…` fail without the fix. `salvages::no_key_returns_that_only_the_lost_disks_had_deleted` is expected to fail.

**Cost.** A commit with three shares or more stores one small record in each cell but the deciding one, and each Settle is about six bytes longer for each other share. No entry or round trip is added. A cell keeps at most 16 MiB of these records, and adds none beyond that.
After a recovery, keys that a lost cell's commit had locked are freed a step later.

**Outside the promises.** What is left breaks [assumption 2](../../docs/promises.md#what-the-promises-assume). That is [no fix](../assumptions.md), so the known issues list it, and its tests stay.

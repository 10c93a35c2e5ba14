# 334. A salvage can bring deleted keys back, apply a failed write, and leave half a transaction

**Open.** The simulation of recoveries found it. No fix is possible while a write is confirmed by two disks, and both are lost.

**How it showed.** After a cell went on from one disk, a deleted key returned, and a write took effect whose client had been told that it failed. A transaction kept only its shares in other cells. The plan warns of all three.

**Cause.** Each has a twin history, in which the surviving disks are the same, and the opposite is right.

| the disk | one history | its twin |
|---|---|---|
| has a key | The two lost disks confirmed its delete. | Nothing happened after this disk's last entry. |
| ends with a write | Its server led and was cut off. The other two went on without that entry, and refused the write. | A lost disk had the entry too, and the write was confirmed. |
| lacks a share, which other cells have applied | Only the lost disks had that share's values. | None is needed: the values are gone. Undoing the other shares would lose whole cells' confirmed writes, and all that was built on them. |

**What we considered.** Dropping every key, or the log's end, makes the first history right and loses confirmed data in the twin. Keeping each transaction's values in all of its cells would restore a share, but not the earlier lost writes that it was computed from.
Until an operator applies a plan, the cell answers nothing. So the choice that remains is that of the operator, between a salvage and a backup.

**Test.** `salvages::no_key_returns_that_only_the_lost_disks_had_deleted` is expected to fail.

**Cost.** None.

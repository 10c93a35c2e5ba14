# 545. A flush that loses its deciding cell for 8 s leaves half of a confirmed write

**Fixed.** It was the remainder of [bug 492](492-flush-tears-a-write.md), which the promises named and the simulation's judge excused.

**How it showed.** In a scripted test, the deciding cell marked a flush and went down before any other cell had heard of that. The others gave their holds up after 8 s.
Once it was back, its keys of an earlier `MSET` were gone, and the other cells' stayed for good. The flush had ended as `UNKNOWN`.

**Cause.** A cell that holds can't tell whether a silent deciding cell has marked. This is the choice of every atomic commit: it must wait, or risk a torn result. We had chosen not to wait, although transactions do.

**Fix.** It waits until that cell answers, or is removed from the map. So the deciding cell no longer needs to fall silent while its mark is in the log, and that rule of [bug 502](502-stalled-flush-deletes-later-writes.md) is deleted, as is the judge's excuse.

| option | why it lost |
|---|---|
| Give up after 8 s, as before | A fault may cost time, but never a right answer. |
| Take writes again after 8 s, keep asking, and then delete only what is older | A key that was incremented meanwhile still keeps its part of the old write. It also needs a new stored state. |
| Ask the other cells too | They know nothing in just the case that matters. |

The last two were only argued.

**Cost.** If the first cell fails between a flush's holds and the news of its mark, no cell takes writes to that database until it is back, or a recovery has run. That window is a few entries long. Reads and other databases go on.
A flush that finds the cell down already holds nothing, and one whose gateway sees it fail before the mark releases its holds.

**What the fix left.** A drain or a recovery could still take the deciding cell's word away. Those are bugs [580](580-drain-takes-a-flushes-word-away.md) and [581](581-recovery-tears-a-flush-between-whole-cells.md).

**Tests.** `the_others_wait_for_a_deciding_cell_that_is_down_and_then_do_as_it_did` and the two after it, in the node's `flushes/whole_writes.rs`. They and the simulation catch `GiveUpHoldUnasked`.
Three tests had required writes to go on beside a silent deciding cell. They now require that once it is back.

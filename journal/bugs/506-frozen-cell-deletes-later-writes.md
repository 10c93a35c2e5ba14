# 506. A cell that was frozen in mid flush deletes writes that it has just confirmed

**Fixed.** A model found it by reading, while it put flushes into [the simulation](../simulation.md#flushes-and-races). It is in [bug 492's protocol](492-flush-tears-a-write.md), which no release has.

**How it showed.** In a scripted test, all three servers of a cell were frozen with their clocks between their hold and their mark. A minute later they thawed and confirmed a write. Then they heard of the deciding cell's mark, followed it, and deleted that write.
The test keeps that news away for a second. Otherwise it comes within about 100 ms. A cell that is only paused, while its clocks go on, loses nothing.

**Cause.** A cell takes writes under a hold for 1.5 s after its last news of it, by its own clock. A frozen clock has counted none of the freeze, and so [bug 502's fix](502-stalled-flush-deletes-later-writes.md) doesn't help.
By reading, it is enough that the leader and one follower freeze, since that leader then keeps its term.

The deciding cell had the same hole: its caller's mark could reach it after a thaw.

**Fix.** No cell takes a write to the database between its hold and its mark, or the hold's end. However late a mark comes, it then deletes nothing that began after the hold.
That needs no clock, and replaces bug 502's dates of news. This was the third repair of writes under a hold, which is why we gave those up.

**What lost.** Each write under a hold could wait for an answer to a question that was asked after it had come, as a read waits for its witness. That keeps writes going beside a dead cell, but adds a protocol, and doesn't cover the deciding cell.

**Tests.** `crates/node/tests/cluster/flushes/frozen_cell.rs`. The simulation catches `WriteUnderOldHold`, though its freezes are too short to show this bug itself.

**Cost.** Every flush stops all writes to its database for about three entries, where it stopped only those on several cells. One that meets a dead cell, or loses its gateway, stops them for 1.5 s.

**Checked** by another model, which found no loss in 19 flushes on real processes, beside hung disks, kills, pauses, and cells frozen with their clocks for up to 7 s. No write that began over 0.06 s after the flush was deleted. It didn't show that these runs fail without the fix.
No write failed beside four clients that kept flushing, and the slowest took 0.55 s. With a cell dead too, the slowest took 1.55 s, but a writer got about 3 a second through, and 45 without the flushes.

# 506. A cell that was frozen in mid flush deletes writes that it has just confirmed

**Open.** A model found it by reading, while it put flushes into [the simulation](../simulation.md#flushes-and-races). It is in [bug 492's protocol](492-flush-tears-a-write.md), which no release has.

**How it showed.** In a scripted test, all three servers of a cell were frozen with their clocks between their hold and their mark. A minute later they thawed and confirmed a write. Then they heard of the deciding cell's mark, followed it, and deleted that write.
The test keeps that news away for a second. Otherwise it comes within about 100 ms. A cell that is only paused, while its clocks go on, loses nothing.

**Cause.** A cell takes writes under a hold for 1.5 s after its last news of it, by its own clock. A frozen clock has counted none of the freeze, and so [bug 502's fix](502-stalled-flush-deletes-later-writes.md) doesn't help.
By reading, it is enough that the leader and one follower freeze, since that leader then keeps its term.

**Fix.** None was tried. These are the leads.

- A cell that doesn't decide could take no write to the database between its hold and its mark. That needs no clock, and would replace the dates of news. But every flush would then stop all such writes for about three entries, and one beside a dead cell for 1.5 s.
- Each write under a hold could wait for an answer to a question that was asked after it had come, as a read waits for its witness. It would cost those writes a round trip to the deciding cell. A write that is then frozen with its cell began before the mark, or about then.

**Test.** `nor_does_one_that_was_frozen_with_its_clocks`, in `crates/node/tests/cluster/flushes/frozen_cell.rs`, is expected to fail. The simulation's freezes last 3 s at most, and it blames a failed flush only for writes that begin 10 s later.

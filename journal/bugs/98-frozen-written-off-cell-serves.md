# 98. A cell that was frozen with its clocks, and written off, serves when it thaws

**Fixed in part.**

**How it showed.** All three servers of a cell were frozen with their clocks, and the operator wrote the cell off. They thawed out of the others' reach, and answered a read. A router with an old map would take that answer.

**Cause.** A server answers under a pass, which lasts 8 s by its own clock. Two thawed servers vouch for each other's reads, since neither knows of the write-off.

**Fix.** With three cells or more, two servers of another cell [countersign](../frozen-clocks.md#a-whole-cell-that-was-frozen) every confirmed write, and every answer to a router that doesn't trust clocks, after its request arrived (`crates/node/src/node/countersigning.rs`).

**Still open.** A cluster of two cells, where [no fix exists](../recovery.md#what-no-rule-can-do), and a cell that was frozen before the format was 7. And two cells that were frozen and written off together sign for each other,
for up to 8 s, and in a cluster of four for as long as they are cut off (bug 29); short freezes count too, once they add up to 1.5 s. In a cluster of five cells or more that could be closed, if half of all cells signed. Each read would then wait for a third of all servers, and that has not been built.

**Test.** `a_cell_that_was_frozen_and_written_off_answers_nothing`, in `crates/node/tests/cluster/frozen_clocks.rs`. `two_cells_that_were_frozen_…` is expected to fail.

**Cost.** Four more small messages for each read check, and for each batch of writes. On a quiet machine, this and the other fixes of its time took [the rate](../frozen-clocks.md#what-it-costs) from 5,600 queries a second to 3,600.
In one run on an overloaded machine (`tallow`, scale 0.03, 18 servers), 32 clients that wait got 810 queries a second, not 920.
At 500 a second the median wait rose from 4.8 to 8.5 ms. Fan-out is the same. If a signer dies, answers wait 20 to 100 ms for each try. A cell that reaches no other stops at once, not after 6 to 8 s, and its writes end as `UNKNOWN` after 2 s.
Format 7 adds `AskCountersign` and `Countersign`.

**What failed.** On paper: a router's clock, or a new pass for each new connection. A gateway that was frozen with the cell has neither.

**Review.** A review found four faults, all mended (`crates/node/tests/cluster/countersigns.rs`). If signatures took over 20 ms, a cell's servers asked each other for ever, even when idle, and each came to call every server of the cluster.
A cut of 0.6 s made saved writes `UNKNOWN`. And a written-off cell that had only been paused signed for a frozen one: a signer now needs a pass. Signers' deaths beside dead cells, and growing from two cells to three and back, broke nothing.

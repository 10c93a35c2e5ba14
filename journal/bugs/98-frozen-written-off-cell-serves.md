# 98. A cell that was frozen with its clocks, and written off, serves when it thaws

**Partly fixed.** What is left, [no system can close](../roll-calls.md#what-no-system-can-do). Found during the work on other fixes.

**How it showed.** All three servers of a cell were frozen with their clocks, and the operator wrote the cell off. They thawed out of the others' reach, and answered a read. A router with an old map would take that answer.

**Cause.** A server answers under a pass, which lasts 8 s by its own clock. Two thawed servers vouch for each other's reads, since neither knows of the write-off.

**Fix.** With three cells or more, other cells [countersign](../frozen-clocks.md#a-whole-cell-that-was-frozen) every confirmed write, and every answer to a router that doesn't trust clocks, after its request arrived (`crates/node/src/node/countersigning.rs`).
It takes two servers in each of one cell of up to four, two of up to six, and three of more. That many cells can be frozen and written off together. In the format of 0.4 the question is a roll call, which that program answers too.
Beside 0.3 it is [a token that comes back, and then a greeting](../frozen-clocks.md#beside-03).

**Still open.** Half of the cells, frozen and written off together, where [no fix exists](../recovery.md#what-no-rule-can-do). Four or more of a larger cluster, for up to 8 s: see below.
A cell that [still runs an earlier program](../recovery.md#during-an-upgrade). And an upgraded one, for up to 8 s, if two servers of another cell run an earlier program and [both lack the write-off](../frozen-clocks.md#beside-03).

**Test.** In `crates/node/tests/cluster/frozen_clocks.rs`: `a_cell_that_was_frozen_…`, `two_cells_that_were_frozen_…` and `nor_do_three_of_seven_or_more`. In `write_offs_in_upgrades.rs`: `upgraded_cells_that_were_frozen_…`, `nor_do_they_in_the_format_of_0_3` and `beside_0_3_neither_half_…`.
`nor_do_half_of_the_cells`, `nor_do_four_of_nine` and `two_old_programs_that_have_missed_…` are expected to fail.
Beside six real servers of 0.3, an upgraded cell was frozen, written off and thawed. Before the fix it gave an old value and confirmed a write, and now it does neither.

**Cost.** Four more small messages for each signing cell, for each read check, and for each batch of writes. On a quiet machine, this and the other fixes of its time took [the rate](../frozen-clocks.md#what-it-costs) from 5,600 queries a second to 3,600.
In one run on an overloaded machine (`tallow`, scale 0.03, 18 servers), 32 clients that wait got 810 queries a second, not 920.
At 500 a second the median wait rose from 4.8 to 8.5 ms. Fan-out is the same. If a signer dies, answers wait 20 to 100 ms for each try. A cell that reaches too few others stops at once, not after 6 to 8 s, and its writes end as `UNKNOWN` after 2 s.
Beside 0.3 it takes two round trips, and three if the signer is upgraded. One client that waits got 490 pairs of a write and a read a second, not 720, with a debug build against a release build.
Format 7 adds `AskCountersign` and `Countersign`.
Those figures are for one signing cell. With three, 150 servers that were short of CPU answered 166 queries a second, not 238, in one run each. At 30 a second, the median wait was 70 ms, not 33, and none failed.

**What failed.** On paper: a router's clock, or a new pass for each new connection. A gateway that was frozen with the cell has neither.
Also on paper, beside 0.3: a write-off that waits for the others' upgrade, since the frozen cell would never hear of that. Its status port would do, but needs a second kind of connection between servers.
Sending the token and the claim together made each answer take 0.2 s, since 0.3 greets first.
[Half of all cells, asked by one hub for everybody](../frozen-clocks.md#why-not-half-of-a-large-cluster), was built and was safe. It stopped a cluster of 150 servers that was short of CPU, and was undone.
We then let each server ask half of the cells itself. `nor_do_four_of_nine` passed. But with 48 servers `slow_signatures_do_not_make_a_cell_call_every_server` failed, and with 1,000 each check would take 660 messages. It wasn't run on real processes.
And we let two old programs sign only together with their third. `two_old_programs_that_have_missed_…` passed. But during an upgrade of three cells, one dead server in each of two then stopped the third, which was whole. Neither change was kept.
Those two old servers give the same signatures whether their third is dead or knows of a write-off, so no rule for counting them does better. Left to try: a question that an old program answers from its log.

**Review.** A review found four faults, all mended (`crates/node/tests/cluster/countersigns.rs`). If signatures took over 20 ms, a cell's servers asked each other for ever, even when idle, and each came to call every server of the cluster.
A cut of 0.6 s made saved writes `UNKNOWN`. And a written-off cell that had only been paused signed for a frozen one: a signer now needs a pass. Signers' deaths beside dead cells, and growing from two cells to three and back, broke nothing.
A second review ran two cells of five that were frozen, written off and thawed, on real processes under load, in format 7 and beside real servers of 0.4. No answer was wrong.
It found a silent wait: a peer that runs 0.4 renews a pass for ever, so beside too many dead cells an upgraded server stayed ready, and its writes ended as `UNKNOWN`. After 8 s it now says why (`a_server_that_keeps_its_pass_…`).

**In 0.6.** [The router's guard](../the-guard.md) has replaced countersigns, against as many cells. Four of nine now fool only a router whose clock stood still too.

**After 0.6.** Cells that were paused while their clocks ran now [wait for a roll call](../roll-calls.md). That can't help those whose clocks stood still, since nothing tells them that they were away.
We then had the router [ask half of the cells for every operation](../the-guard.md#asking-half-of-the-cells). That closed four of nine. But with 48 cells a write took 47 requests instead of 7, and a read 48 instead of 8, so it was undone.

**Outside the promises.** What is left breaks [assumption 3](../../docs/promises.md#what-the-promises-assume). That is [no fix](../assumptions.md), so the known issues list it, and its tests stay.

**In 0.8.** [Routers enrol](../routers-enrol.md), and one that isn't enrolled asks half of the cells. So any number below half fool nobody, whatever freezes, and `nor_are_four_of_nine` passes.
In return, a recovery needs the operator's word if an enrolled router is silent. Half of the cells stay outside the promises.

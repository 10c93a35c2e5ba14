# 174. Two new cells that can't start stop a sound one

**Fixed.** Found by a tester of the core.

**How it showed.** One cell had six spares. Two died, and at once `add-cell` was ordered twice. Each new cell got one of the dead, and neither could start. Within 8 s the first cell stopped serving, until they returned. No data was lost.

**Cause.** A cell needs half of all cells for its pass. New ones count, since they may be active by now, but can't vouch before they start.

**Fix.** The coordinator refuses an `add-cell` after which new cells would outnumber the active ones, and a `drain` likewise (`check_few_cells_are_new` in `crates/coordinator/src/orders.rs`). The pass is unchanged.
It doesn't refuse once every server of the active cells has been silent for 10 s, since a write-off may then need the new cell. A write-off is never refused for this: if it leaves most cells new, start those or write them off too.

**Test.** `cells_that_cannot_start_never_outnumber_the_others`, in `crates/node/tests/cluster/rebuilds.rs`, and `new_cells_outnumber_one_without_a_report_…` in `crates/coordinator/tests/scenarios/membership.rs`.

**Cost.** A cluster can at most double before its new cells have started. Until then they still count as cells that are down, so it has fewer to spare.

**What failed.** The first fix didn't refuse while no active cell had reported lately, which is also so just after an election.

**In 0.6.** Passes are gone, and [the router's guard](../the-guard.md) doesn't count new cells. So is the refusal. The test is `cells_that_cannot_start_stop_no_other_…`, in `crates/node/tests/cluster/new_coordinators.rs`.

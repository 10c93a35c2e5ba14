# 29. A written-off cell that was only cut off goes on serving

**Partly fixed.** What is left, [no system can close](../roll-calls.md#what-no-system-can-do). Found by the reviews and tests of 0.4.

**How it showed.** `written_off_cell_was_only_cut_off`: a gateway beside it read `old`, and got `OK` for a write that vanished.

**Cause.** A process passed its roll call once, for good.

**Fix.** A pass lasts 8 s, and is renewed by enough cells to make half of all. A recovery outwaits it (`crates/node/src/fence.rs`) before any key becomes absent. A cell that is being added can't
keep another serving by itself. A pause ends a pass in a cluster of any size.
What is left is a cell that keeps running in a cluster of two, or beside half of the cells, where [no fix exists](../recovery.md#what-no-rule-can-do); or one that [still runs an earlier program](../recovery.md#during-an-upgrade).
An upgraded cell renews its passes in every format. `huddle admin write-off` says so in those cases.

**Test.** `a_cell_that_is_only_cut_off_…`, `four_cells_of_nine_…` and `one_cell_of_two_is_paused_…`, in `crates/node/tests/cluster/write_offs.rs`. `one_cell_of_two_that_is_only_cut_off_…` shows what is left. `write_offs_in_upgrades.rs` has formats 5 and 6.

**Cost.** A cell that reaches too few others stops after 6 to 8 s, and then waits as after a cold start. A recovery takes 10 s longer if the cell was only cut off, or a leader has just changed, and always during an upgrade. Each server sends up to 11 small messages every 2 s. From nine cells on, each leader also sends one to over half of the other leaders, and to every server if too few answer (bug 75 paces that). From 24 cells on a collector does that for all (bug 133). Format 7 adds `SharedPass`.

**Review.** A review found a hole. In a cluster of two cells, one server that was only cut off kept its pass for ever, and shared it when its written-off peers booted. Now a pass is renewed only
while a server of the same cell answers (`one_server_that_was_only_cut_off_keeps_no_pass_…`). So a cell that has had two servers down for 8 s needs the other cells' word again, as after a restart.
On real processes under load, a cell of three was written off while dead, paused and cut off, and then came back. No answer was wrong.
A second review restarted and emptied servers in turn, in a lone cell and beside a dead one, and the cell went on. It confirmed the cost: if the only other cell is dead too, a cell that had two servers
down for 8 s waits for a write-off or the override.
A third review saw `four_cells_of_nine_…` fail without the fix. It found that the fix connected every leader to every server: 150 idle servers had 21,000 sockets, where they had had 4,400.
A leader now first asks only those that led last time (`in_a_large_cluster_a_leader_renews_…`), which leaves 5,100, once those of the start have closed. The traffic still grows with the square of the cells, and has not been tried with 1,000 servers.
A fourth review wrote off cells that were dead, paused and cut off, of three, five and seven, on real processes with moves under way. It did so with dead and cut-off cells beside real servers of 0.3, and cut-off ones beside 0.4. Every key was right.

**In 0.6.** [The router's guard](../the-guard.md) has replaced passes. What is left is half of the cells or more, cut off or booted again, beside a router that reaches no survivor. `huddle recover` then asks for `--others-are-off`.

The half is [by the router's own map](../the-guard.md#a-router-counts-by-its-own-map). Servers refuse a router that has missed an `add-cell` of which they know (`one_cell_of_three_fools_no_router_that_knows_only_two`, in `old_maps.rs`).

**After 0.6.** Given-up servers that boot again, or wake from a pause, now [wait for a roll call](../roll-calls.md). The tests are `half_that_boot_first_fool_no_new_router_either` and the two after it, in `write_offs.rs`.
[What is left](../roll-calls.md#what-no-system-can-do) is half of the cells that keep running, and a recovery that reached at most one server of each cell. A test that is expected to fail shows each.
So are four frozen cells of nine or more, beside a router that was frozen too. [Their cure](../the-guard.md#asking-half-of-the-cells) took one request for each cell of the cluster, in every operation, and was undone.

**Outside the promises.** What is left breaks [assumption 3](../../docs/promises.md#what-the-promises-assume). That is [no fix](../assumptions.md), so the known issues list it, and its tests stay.

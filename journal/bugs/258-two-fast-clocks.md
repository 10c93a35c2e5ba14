# 258. Two fast clocks delete keys early, under a leader whose clock is right

**Partly fixed.** The journal admitted it, and a model that read the journal listed it as a loss. Most of what is left can't be fixed without letting a few wrong clocks stop all expiry.

**Cause.** The median of a cell's three clocks won, whatever had happened before, and whatever other clocks showed.

**Fix.** A time is in doubt, so that nothing is deleted which may be alive, in three cases.

- *The clocks have leapt to it,* and the cell's third clock hasn't. If that one is silent, the time that the two remember stands in for it. Each server saves such a dispute in its folder, so a restart doesn't settle it.
- *At least as many clocks agree on another.* Each server also asks six [outside its cell](../a-cells-time.md#clocks-outside-the-cell). That notices two or three clocks that were wrong at their start, or that drift together.
- *Over half of the cluster's clocks agree on another.* In a cluster of over nine servers, [the coordinator's servers count them all](../a-cells-time.md#all-clocks-of-a-large-cluster). Six new machines with one wrong time make two neighbouring cells, and that was enough to outvote the nine clocks that a cell hears.

**What failed.** The first fix let the silent server's last reading cast the doubt. That was dropped after 7 s, and when it was kept, after the next step of the reader's own clock. Models testing the fix showed both.

The first count of all clocks had a hole too, as a model testing it showed. A server of the coordinator that had just started had heard few votes, and that passed for a count without a majority. A rolling restart then deleted the key in 4 of 5 runs. A count now says whether it is complete, and the last one stands until it is.

Another such model then showed that a complete count could still have too few votes. Six of 21 clocks were fast. The coordinator's servers were cut off for 12 s, and each counted only itself, so the key went when the cut healed. It also went if five servers with right clocks died. Each of the three then kept its last majority until half of all seats voted against it, or no clock that it heard showed that time any more.

The finder proposed to call such a count incomplete. We rejected that by argument, since a right step of all clocks would leave a lasting doubt while half of the servers are dead.
That was the wrong trade. Three ways to forget the majority were left, and each deleted the key in virtual time, with 24 servers:

| the coordinator's servers | right and fast clocks that run | why they forgot |
|---|---|---|
| restart after four others have died | 11 and 9 | They kept it only in memory. |
| are fast too, and are cut off for 12 s | 15 and 9 | No clock that they heard showed it. |
| restart while they are cut off | 15 and 9 | Their count of one vote was complete, and replaced the cells' last. |

So a count is now complete only once half of all seats have voted, and only that many can overturn a majority. Each vote also hands back the last majority that its server was told. A teller that has none takes the median of those, unless half vote against it.
We weighed a file in its place. It would have to name the time by the teller's own clock, which may be the wrong one, and a spare that takes the seat would lack it.

A model testing that found one more hole, which was older. The three were frozen for half a second with their clocks, so every new vote seemed to have moved. Votes are renewed over 2 s, and the fast ones and the first few others overturned the majority before enough had come for a new one.
A count is now incomplete for 3 s after it has lost its majority.
It then showed that a doubt covered only the first rival. One fast cell that was 5 s from another so hid the majority. A doubt now covers that too.

**Tests.** `two_clocks_that_leap_dont_overrule_the_third`, and those that call `outlives`, in `crates/node/tests/cluster/wrong_clocks.rs`. `many_clocks.rs` beside it has the large cluster. The cases are `record/leapt_clocks_win_after_a_second_step`, `record/neighbouring_cells_are_fast`, `record/restarted_tellers_let_fast_cells_delete`, `record/short_freeze_lets_fast_cells_delete`, and `record/healed_tellers_let_fast_cells_delete`.

**Cost.** Six more questions and answers for each server every 2 s. A cell that starts as a whole waits up to 0.3 s for a silent server's clock.
In a cluster of one cell with a dead server, a right step of the other two clocks leaves the time in doubt until the third is back or replaced. If the clocks of two lone cells start or drift over a second apart, both are in doubt.
In a large cluster there are nine more messages for each server every 2 s, and each of the coordinator's servers handles a third of them all. A cell that starts as a whole may wait for their count: 1.2 s if it shows no majority, and up to 4.2 s if they have just started too, or hear under half of the seats. If most clocks are wrong alike, the cells whose clocks are right are in doubt. While servers are silent, clocks that have stepped stay in doubt if those left behind and the silent ones are over half of all. So if over half of the servers are dead and all the rest step, commands that depend on the step fail until half are back, or until an operator runs `accept-clocks`. A long freeze of all the rest does the same. While the tellers hear under half of the seats, that order gives up the last majority, so fast cells may then delete keys. `times_to_live_are_set_if_most_servers_are_dead_…` is expected to fail. A vote is about 20 bytes longer.

## What is left, and why no system could do better

Keys still go early if most of the nine clocks that a cell hears are wrong, two of its own among them, and no clock of that cell was seen to stay behind as they leapt. In a large cluster, the coordinator's servers must also know of no right majority. So either half of all clocks are wrong, or the cell has no count from any of the three, or half are wrong or silent and the last majority is forgotten.

Take a cluster of three servers, which are switched off at noon with a key that expires at one. They start again, and two clocks show two o'clock while the third shows noon.

1. Perhaps no time has passed, and two clocks are fast. The key must stay.
2. Perhaps two hours have passed, and the third machine has no battery. That is one wrong clock, so the key must go, and new times to live must work.

Every disk, clock reading and message is the same in both runs, so any program does the same in both. It could refuse in both, but one wrong clock would then stop all expiring keys, which the promises rule out.
The same holds for a drift, since the monotonic clock drifts with the time of day. And if all clocks leap together, nothing tells that from a wrong time being set right.

The argument carries over to any size. A run in which most clocks are fast looks just like one in which that much time has passed, and the others are slow. A program that keeps the key in the first must refuse in the second, where a cell's own clocks and most others are right. So it would let a minority of wrong clocks stop expiry everywhere. A silent clock says nothing, and waiting for it would let a dead server do the same.

A power cut to all servers ends the last majority, since nothing says how long it lasted. That is the proof's case again. `nor_after_a_power_cut_with_no_majority_left` shows it, and is expected to fail.

A recovery ends it too, since each server then begins its comparisons anew. So can a freeze of the coordinator's servers with their clocks, since the right clocks then seem to have left it. `nor_by_such_a_freeze_with_no_majority_left` is expected to fail.
Neither has a proof. A teller could remember which servers made the majority, in place of its time. We haven't tried that.

One more part is a choice. While the coordinator's servers are all silent, a cell goes by its nine clocks and their last count. It could ask every server instead, but a cold start of a thousand servers would then open a million connections.

`nothing_goes_early_if_most_clocks_of_the_cluster_were_fast_from_the_start` is expected to fail.

**Outside the promises.** What is left breaks [assumption 5](../../docs/promises.md#what-the-promises-assume). That is [no fix](../assumptions.md), so the known issues list it, and its tests stay.

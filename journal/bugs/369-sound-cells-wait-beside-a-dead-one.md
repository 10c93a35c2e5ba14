# 369. Beside a dead cell, sound cells wait if two servers of each were away at once

**Open.** A model checking a record of requests against the promises found it. Bug 29's fix caused it, and no system can have both.

**How it shows.** Two servers of one cell are dead. Two of every other cell are paused for 10 s, while the third runs on. No cell serves again until a dead server returns, or a recovery runs. That breaks the promise that other queries go on beside a dead cell.

**Cause.** [A pass](../roll-calls.md) lapses when its cell stops working, and a new one takes two servers of every cell.

**Why it stays.** There is a twin history. While those servers were away, the silent cell and some spares were recovered without them, and the third servers were cut off. The servers that run see just the same, and would confirm writes that are lost.
Only the operator's `--others-are-off` was false there, for one machine of each cell. Trusting a lone third server would end this wait, and `write_offs::nor_do_they_if_one_of_them_was_only_cut_off` would then lose writes. We prefer the wait.

**What failed.** We renewed passes if some server had run on in each of most cells, and of two at least. The case then passed on real processes, with two cells and with three, and so did five layouts of up to ten cells in virtual time.
But the twin history then lost confirmed writes (`write_offs::nor_do_they_if_one_of_every_cell_was_only_cut_off`), so we undid it. No narrower rule is free, since that history shows the running servers exactly what this bug does. A longer pass only moves the limit.

**Test.** `salvages/sound_cells_stay_down_beside_a_dead_one` in `checks/finds`, which is expected to fail.

## In 0.8

A roll call [does without a tenth of the cells](../roll-calls.md#doing-without-a-tenth), and a recovery that keeps no more than those needs the operator's word on the other folders. So from ten cells on, one dead cell stops no other.
Smaller clusters are as before, and their case is still expected to fail. `daily/power_cut_leaves_two_of_a_cell_down` in `checks/finds` tests the larger ones.

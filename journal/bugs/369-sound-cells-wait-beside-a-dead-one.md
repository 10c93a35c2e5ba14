# 369. Beside a dead cell, sound cells wait if two servers of each were away at once

**Partly fixed.** A model checking a record of requests against the promises found it. Bug 29's fix caused it.

**How it shows.** Two servers of one cell are dead. Two of every other cell are paused for 10 s, while the third runs on. No cell serves again until a dead server returns, or a recovery runs. That breaks the promise that other queries go on beside a dead cell.

**Cause.** [A pass](../roll-calls.md) lapses when its cell stops working, and a new one takes two servers of every cell.

**Fix.** A server also gets a pass if, in each of most cells and of two at least, some server has been neither off nor paused since it had one. A recovery that gave those cells up had the operator's word that all these machines were off.

**Cost.** If that word was false for a machine in each of most cells, and the others boot beside them, out of the survivors' reach, they confirm writes that are lost. Before, that took two such machines of one cell. A true word, or one that is false for one machine, is as safe as it was.

**What lost.** Trusting any one such server ends more waits, but `write_offs::nor_do_they_if_one_of_them_was_only_cut_off` then loses writes. A longer pass only moves the limit.

**Still open.** The wait remains if all servers of half of the cells, counting the dead one, have been away together. In a cluster of two cells it remains if all three of the dead cell's servers are down.
Those servers see just what they would if the silent cell and some spares had been recovered while they were off. No system can have both, and we prefer the wait.

**Tests.** `salvages/sound_cells_stay_down_beside_a_dead_one`, and `write_offs::so_do_cells_of_which_one_server_never_stopped`. `write_offs::so_do_cells_that_were_all_off` is expected to fail.

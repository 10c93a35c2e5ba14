# 190. Joining a forked map to the true one drops a live cell

**Fixed.** Found by a tester of the fix of [bug 176](176-overridden-coordinator-overtakes-the-map.md).
With [`huddle recover`](../generations.md) no maps are joined, so no cell is dropped unless a plan has printed that. The rest of this file is the record of 0.5's partial fix.

**How it showed.** Cell 1 was added and drained, and cell 2 was added. An override on an old disk forgot all that, and the operator added a cell, which got the number 1.
Then cell 2's servers returned. After the rebuild that the status asked for, the new cell 1 was gone while its servers ran, and half of the confirmed keys with it. Its folders were kept, but nothing named them.

**Cause.** A rebuilt coordinator that has strayed begins again from the other map's cells. It refused only if both maps had a cell with data under one number, and a removed cell has none.

**Fix.** It also refuses while a server of a started cell runs with its disk, and the other map has no place for that cell (`Map::cells_unknown_to`).
It then counts as down, and names the cell in its waits. The operator stops one side, and rebuilds it.

**Still open.** As with two live cells of one number, silence counts as that choice. So the cell is still dropped if all three of its servers are down when a rebuilt coordinator hears of the other map. A remedy needs an order of its own, and wasn't tried.
So it is below format 7, or if the other map has written off a cell of the same number on the same servers.

**Test.** `a_live_cell_with_a_drained_ones_number_is_given_up_only_by_the_operator` in `crates/node/tests/cluster/forked_maps.rs`, with both ways out. `nor_is_it_given_up_because_it_is_down` is expected to fail.
Rerun on real processes, the case kept all keys that were written to the new cell, and the status named the wait.

**Cost.** A new wait, in which the cells serve but the coordinator decides nothing. The two histories can't be joined, so one's items are given up.
A tester of the fix found that a drained cell's leftover disk brings that wait too, with no override, if the coordinator is rebuilt on a written-off cell's servers before the others start. Stopping the named cell's servers and rebuilding ended it, with every key.

# 176. An overridden coordinator overtakes the true map, and a sound cell vanishes

**Fixed in part.**

**How it showed.** Found by a tester of the operator's tools. A host of the coordinator was down during `add-cell`. After a power cut it had the only disk, and got the override before the other cells were back.
All confirmed keys of the added cell were then old or absent. A write-off, a drain, a change of seats and a capacity were forgotten in the same way.

**Cause.** Only its version showed that the revived map was old. Each new address, order or step of a recovery raised that, until it had passed the true map's, and every server took it.

**Fix.** The coordinator logs nothing until every cell of its map has answered, or the operator has asked to write it off (`crates/coordinator/src/revival.rs`). A later map then makes it count as down, as before.
A map of one cell has nobody to wait for. The later cell's servers [refuse it](177-rebuild-from-an-overridden-map.md), the coordinator counts as down, and a rebuild joins the two.

A tester of that fix found three ways past the refusal. If the two maps share no server of a cell, its number is now enough. If they have one version, the leader makes another map once a server is ready in a cell that it lacks.
If the fork has given the forgotten cell's number to another, the forgotten cell's servers refuse the map, and the coordinator counts as down until the operator stops one of the two and rebuilds it.

**Still open.** Two cells of one number can't be joined, so one's items are given up. They are told apart only while both are in their maps and have had fewer than three changes of seats between them, since a cell has no other name. Until that rebuild the one cell serves all that it had, and its writes to keys that the other cell owns are then given up ([bug 31](31-override-leaves-keys-unusable.md)).
A disk from below format 7 doesn't wait, since nothing in its log could say that the wait is over.

The fork also goes unnoticed while one of the forgotten cell's servers stays down. A tester of the fix found that on real processes, in five runs of five, and no fix was tried. The cell's keys read as old or absent, as before the fix, and its disks are kept.
The other two refuse the map. But a server tells the coordinator only once its replica has joined (`may_tell` in `crates/node/src/node/peers.rs`), and these two wait for the third. That wait is the only sign: the coordinator is up, so a rebuild is refused.
The fork shows once the third returns with its disk, or one of the two gets `--trust-own-disk`, and a rebuild then kept all of the cell's keys. Starting the third with an empty folder doesn't help: it becomes a spare.

**Test.** `crates/node/tests/cluster/forked_maps.rs`. `nor_is_a_setting_forgotten_during_an_upgrade`, `two_cells_of_one_number_are_told_apart_after_many_changes_of_seats` and `a_fork_is_noticed_while_a_server_of_the_forgotten_cell_stays_down` are expected to fail.

**Cost.** A new wait: no orders, moves or new addresses until every cell answers. If several cells are lost, all write-offs but the last are refused once, and must be repeated.

**What failed.** On paper, letting it count as down meanwhile, with a rebuild as the way out: that is refused while the cell's new machines are at addresses that the map lacks.
When every server refused a map with another cell of one number, those that held the fork's refused the operator's choice too.
On paper, taking any two cells without a common server for different ones: a rebuild that has forgotten three changes of seats would then stop a sound cluster.

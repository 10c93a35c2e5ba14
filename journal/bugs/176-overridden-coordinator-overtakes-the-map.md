# 176. An overridden coordinator overtakes the true map, and a sound cell vanishes

**Fixed in part.**

**How it showed.** Found by a tester of the operator's tools. A host of the coordinator was down during `add-cell`. After a power cut it had the only disk, and got the override before the other cells were back.
All confirmed keys of the added cell were then old or absent. A write-off, a drain, a change of seats and a capacity were forgotten in the same way.

**Cause.** Only its version showed that the revived map was old. Each new address, order or step of a recovery raised that, until it had passed the true map's, and every server took it.

**Fix.** The coordinator logs nothing until every cell of its map has answered, or the operator has asked to write it off (`crates/coordinator/src/revival.rs`). A later map then makes it count as down, as before.
A map of one cell has nobody to wait for. The later cell's servers [refuse it](177-rebuild-from-an-overridden-map.md), the coordinator counts as down, and a rebuild joins the two.

A tester of that fix found three ways past the refusal. If the two maps share no server of a cell, its number is now enough. If they have one version, the leader makes another map once a server is ready in a cell that it lacks.
If the fork has given the forgotten cell's number to another, the forgotten cell's servers refuse the map, and the coordinator counts as down until the operator stops one of the two and rebuilds it.

Four more gaps were closed later:

- *One of the forgotten cell's servers stays down.* The other two refused the map, but told nobody until they had joined their cell. A tester found that on real processes, in five runs of five.
  Now any server that has run for 9 s, which is time for its peers to update its map, tells of a cell that the coordinator lacks. After the rebuild that cell's keys wait for it.
  The third server, the override on one of the others, or a write-off ends that wait.
- *A disk from below format 7* didn't wait, since nothing in its log could say that the wait was over. Now each leader waits, until the format is 7.
- *Two cells of one number* passed for one after three changes of seats. An added cell now has a name, a hash of its first three servers, which the map keeps from the first change (`CellEntry::name`).
  And if the fork's cell had been drained, the forgotten one's disks were deleted in its place. An overridden coordinator now deletes only those of known former holders, as a rebuilt one does.
- *Settings.* The joined map took the fork's if it was made within moments of the rebuild, and the true map's otherwise. Now it always takes the true map's. So settings that were changed on the fork must be given again.

**Still open.**

- Noticing a fork stops no read. The overridden cell answers for the forgotten one's keys until the operator rebuilds the coordinator ([bug 31](31-override-leaves-keys-unusable.md)).
- Two cells of one number can't be joined, so one's items are given up. They aren't told apart once the fork's has been drained or written off. Nor are they after three changes of seats, if either had its first while it was new or below format 7.
- A coordinator's leader that runs 0.4 or 0.3 doesn't wait. No code of ours runs there, and its maps look like any others.
- If only one of the forgotten cell's disks is up at the rebuild, and it had missed a setting, so does the joined map.

**Test.** `crates/node/tests/cluster/forked_maps.rs`. `nor_is_a_setting_forgotten_during_an_upgrade` and `a_forgotten_cell_is_noticed_after_the_drain_of_another_of_its_number` are expected to fail.
With a server down, the case was also rerun on real processes, with each of the three ways out.

**Cost.** A new wait: no orders, moves or new addresses until every cell answers. If several cells are lost, all write-offs but the last are refused once, and must be repeated.
During an upgrade, a coordinator that was ever overridden waits so after each election.
One disk of a forgotten cell is enough to stop the coordinator, even if the operator had given that cell up. If the coordinator has been rebuilt since, it takes the cell back, and the overridden cell serves nothing until that one is written off.
After an override, a server that was replaced in the forgotten history may keep its disk. A cell's entry in the map can be up to six bytes longer.

**What failed.** On paper, letting it count as down meanwhile, with a rebuild as the way out: that is refused while the cell's new machines are at addresses that the map lacks.
When every server refused a map with another cell of one number, those that held the fork's refused the operator's choice too.
On paper, taking any two cells without a common server for different ones: a rebuild that has forgotten three changes of seats would then stop a sound cluster.
On paper, joining a forgotten cell whose number a drained one has had. The drain has raised the epochs of the old copies, so the recovery would delete the later ones. And a leftover disk of a cell that was given up would have the rebuild begin again without end.

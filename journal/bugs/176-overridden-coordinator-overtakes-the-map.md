# 176. An overridden coordinator overtakes the true map, and a sound cell vanishes

**Fixed.**
[`huddle recover`](../generations.md) starts the coordinator anew from the newest map of all. Servers that it never heard of stop on their return, and keep their disks. The rest of this file is the record of 0.5's partial fix.

**How it showed.** Found by a tester of the operator's tools. A host of the coordinator was down during `add-cell`. After a power cut it had the only disk, and got the override before the other cells were back.
All confirmed keys of the added cell were then old or absent. A write-off, a drain, a change of seats and a capacity were forgotten in the same way.

**Cause.** Only its version showed that the revived map was old. Each new address, order or step of a recovery raised that, until it had passed the true map's, and every server took it.

**Fix.** The coordinator logs nothing until every cell of its map has answered, or the operator has asked to write it off (`crates/coordinator/src/revival.rs`). A later map then makes it count as down, as before.
A map of one cell has nobody to wait for. The later cell's servers [refuse it](177-rebuild-from-an-overridden-map.md), the coordinator counts as down, and a rebuild joins the two.

A tester of that fix found three ways past the refusal. If the two maps share no server of a cell, its number is now enough. If they have one version, the leader makes another map once a server is ready in a cell that it lacks.
If the fork has given the forgotten cell's number to another, the forgotten cell's servers refuse the map, and the coordinator counts as down until the operator stops one of the two and rebuilds it.

Three more gaps were closed later:

- *A disk from below format 7* didn't wait, since nothing in its log could say that the wait was over. Now each leader waits, until the format is 7.
- *Two cells of one number* passed for one after three changes of seats. An added cell now has a name, a hash of its first three servers, which the map keeps from the first change (`CellEntry::name`).
  And if the fork's cell had been drained, the forgotten one's disks were deleted in its place. An overridden coordinator now deletes only those of known former holders, as a rebuilt one does.
- *Settings.* The joined map took the fork's if it was made within moments of the rebuild, and the true map's otherwise. Now it always takes the true map's. So settings that were changed on the fork must be given again.

**Still open.**

- The fork goes unnoticed while one of the forgotten cell's servers stays down (five runs of five on real processes). Its keys read as old or absent, and its disks are kept.
  The other two refuse the map, but a server tells the coordinator only once it has joined its cell (`may_tell` in `crates/node/src/node/peers.rs`). The third's return with its disk, or the override on one of the two, shows the fork.
- It also goes unnoticed, with all three back, if the fork's coordinator has moved to other hosts and its map doesn't list those servers (two runs of two). They call the old hosts, and tell only a present one.
  They could send their map to the hosts of the one that they refuse. That wasn't tried: a tester found it too late.
- Noticing a fork stops no read. The overridden cell answers for the forgotten one's keys until the operator rebuilds the coordinator ([bug 31](31-override-leaves-keys-unusable.md)).
- Two cells of one number can't be joined, so one's items are given up. They aren't told apart once the fork's has been drained or written off. Nor are they after three changes of seats, if either had its first while it was new or below format 7.
- A coordinator's leader that runs 0.4 or 0.3 doesn't wait. No code of ours runs there, and its maps look like any others.
- A rebuilt coordinator that begins again takes the forgotten map's seats, even those of dead machines. And it gives up its own cell of a number that is taken, if all three of its servers are merely down just then ([bug 190](190-joining-maps-drops-a-live-cell.md)).

**Test.** `crates/node/tests/cluster/forked_maps.rs`. `nor_is_a_setting_forgotten_during_an_upgrade`, `a_forgotten_cell_is_noticed_after_the_drain_of_another_of_its_number`, `a_fork_is_noticed_after_the_coordinator_has_moved` and the two that end in `stays_down` are expected to fail.
`one_stale_server_drops_no_live_cell` fails with the rule that was undone. Without it, the tester's five cases lost no write that the fork had confirmed, on real processes.

**Cost.** A new wait: no orders, moves or new addresses until every cell answers. If several cells are lost, all write-offs but the last are refused once, and must be repeated.
During an upgrade, a coordinator that was ever overridden waits so after each election.
After an override, a server that was replaced in the forgotten history may keep its disk. A cell's entry in the map can be up to six bytes longer.

**What failed.** For a server that stays down, we let any server that had run for 9 s tell of a cell that the map lacks (`528523c6`). That closed the gap, and we undid it.
A tester showed that one stale server, even a spare, then made a rebuilt coordinator begin again from its map, with no order given. A healthy cluster stopped serving, and in four runs of four a live cell was dropped: 152 of 300 confirmed keys were absent.
Letting only the lacking cell's servers tell wouldn't do: in three of the tester's five cases the stale server had such a seat.

On paper, letting it count as down meanwhile, with a rebuild as the way out: that is refused while the cell's new machines are at addresses that the map lacks.
When every server refused a map with another cell of one number, those that held the fork's refused the operator's choice too.
On paper, taking any two cells without a common server for different ones: a rebuild that has forgotten three changes of seats would then stop a sound cluster.
On paper, joining a forgotten cell whose number a drained one has had. The drain has raised the epochs of the old copies, so the recovery would delete the later ones. And a leftover disk of a cell that was given up would have the rebuild begin again without end.

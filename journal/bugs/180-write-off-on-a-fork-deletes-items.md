# 180. After a write-off on a forked map, a sound cell deletes its items

**Fixed.**

**How it showed.** Found by a tester of the fixes of bugs [176](176-overridden-coordinator-overtakes-the-map.md) and [177](177-rebuild-from-an-overridden-map.md). A server missed `add-cell` and later got the override. The only other cell of its map was written off, and the recovery ended.
When the added cell returned and a rebuild joined the maps, it deleted 69 of its 137 items. If the written-off cell had been drained into it, it deleted 143 of 211.

**Cause.** The fork's recovery gave every slot to the overridden cell, with the highest handover count, and rebuilt its directory without the forgotten cell's keys. In the next recovery it counted as a home that has forgotten nothing.
So it took each announced key that it didn't know for a deleted one, and had the owner drop it.

**Fix.** The joined map counts the override anew. A cell that finds its own override among a recovery's new entries reconciles again (`reconcile_again_if_named`), and so believes every announcement.

That missed a cell which the true map had seen overridden as often, on another disk: nothing was counted anew, and the items were deleted as before. A review suspected it, and a test showed it.
The joined map now leaves both of those histories behind, and the operator gives the override again. A second override on the fork itself did no harm.

**Test.** `a_write_off_on_the_fork_deletes_no_item_of_a_forgotten_cell`, `nor_does_that_of_a_cell_that_had_been_drained_into_it`, `a_second_override_on_the_fork_…` and `nor_does_an_override_on_the_fork_that_has_the_number_…` in `crates/node/tests/cluster/forked_maps.rs`.

**Cost.** That cell serves nothing until the joining recovery ends. The fork's slots stay with it, so a key on its old disk that was deleted in another cell can return ([bug 31](31-override-leaves-keys-unusable.md)).

**What failed.** On paper, giving the slots back to the forgotten cell. That saves none of its items whose homes are elsewhere, and drops the keys that were created on the fork.

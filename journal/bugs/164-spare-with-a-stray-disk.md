# 164. A spare with the disk of a cell that a stray rebuild added takes the true cell down

**Fixed.** Found by a tester of [bug 159](159-rebuild-takes-a-started-cell-for-new.md)'s fix. It is older than that fix.

**How it showed.** The coordinator was rebuilt on cut-off servers, against the guide, and both sides added a cell 3. The stray one held elections, or had seats replaced. After the cut its servers were spares, and kept their disks.
One was then given a seat in the true cell 3, which went down within a second. After elections, emptying that spare mended it. After replacements nothing that was tried did, so its keys were out of reach for good.

**Cause.** A spare could take a seat while it had a disk of that cell's number, though the disk was another cell's. Its term or its seats then outranked the true ones.

**Fix.** A coordinator that was ever rebuilt or overridden gives no seat to a spare with a disk of that number, but to the cell's latest former holder (`trusts_disk`, in `coordinator/src/seat_assignment.rs`).
The refusal names the spare, and says to move its folder aside.

**Test.** `stray_rebuilds::nor_does_one_of_a_cell_that_held_elections`, in `crates/node/tests/cluster`.

**Cost.** In such a cluster, a spare that left the cell two or more changes ago, and still has its disk, must be emptied before it gets a seat there. No new message or field.

**Not chosen.** `knows_disk` trusts every server that has lost any seat, also one in the coordinator, which a server of the stray cell may have had.

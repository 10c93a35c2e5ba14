# 164. A spare with the disk of a cell that a stray rebuild added takes the true cell down

**Open.** Found by a tester of [bug 159](159-rebuild-takes-a-started-cell-for-new.md)'s fix. It is older than that fix.

**How it showed.** The coordinator was rebuilt on cut-off servers, against the guide, and both sides added a cell 3. The stray one held elections, or had seats replaced. After the cut its servers were spares, and kept their disks.
One was then given a seat in the true cell 3, which went down within a second. After elections, emptying that spare mended it. After replacements nothing that was tried did, so its keys were out of reach for good.

**Cause.** A spare may take a seat while it has a disk of that cell's number, even if the coordinator knows that the disk isn't of that cell (`unseated`, in `coordinator/src/seat_assignment.rs`). Its term or its seats then outrank the true ones.

**Test.** `stray_rebuilds::nor_does_one_of_a_cell_that_held_elections`, in `crates/node/tests/cluster`, is expected to fail.

**No fix has been tried.** To try: give no seat to a server with a disk that `knows_disk` doesn't know, but for a recall, and say that it must be emptied.

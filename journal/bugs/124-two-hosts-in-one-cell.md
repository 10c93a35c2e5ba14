# 124. A drain puts two of the coordinator's hosts into one cell

**Fixed.** Found by the audit.

**How it showed.** In the audit's `lost_while_draining`, the hosts were in three cells. A drain moved one seat into a cell that had one already. When that cell was lost,
so was the coordinator, and the write-off needed a rebuild first. No answer was wrong. 0.4 chooses in the same way.

**Cause.** Among servers of equally good domains, the one with the lowest id took the seat.

**Fix.** Among those, one whose cell has no other host comes first (`coordinator/src/seat_assignment.rs`).

**Test.** `a_drain_moves_the_coordinators_seats_to_different_cells`, in `crates/node/tests/cluster/drains.rs`.

**Review.** A review found no drain that this keeps from ending. Hosts still share a cell if `--coordinators` names them so, if domains leave no choice, or if a host that is a spare is given a cell's seat.
It also made a drain say why it waits for a host (`a_drain_that_waits_for_the_upgrade_says_so`).

**Cost.** None.

# 129. Two old disks release the last sound one, if its seat moves while they start

**Fixed.** Found by the fault simulation.

**How it showed.** Seed 9081 of the simulation with `--wide`, at `fb983ac`. Two servers are restored from when the third was excluded. While they wait for it, its seat is given away.
The three go on, and when the third returns they release it. So it deletes the only copy of confirmed writes, and nobody stops.

**Cause.** A successor recorded a [departure](../rejoining.md#releases) only if it knew of a pair's start. These two hadn't got that far, and then started with the successor's answer.

**Fix.** It also records one if both peers have answered, and neither has joined.

**Test.** `forks::two_old_disks_do_not_release_a_third_whose_seat_moved_before_they_had_joined`, in `crates/replica/tests/group`.

**Cost.** None.

**Review.** A review moved the seat at over 200 moments of the pair's first 8 s, with two network delays. The sound disk was always kept, and the three stopped.

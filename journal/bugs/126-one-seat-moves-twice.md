# 126. During an upgrade, two sound disks stop when one seat moves twice

**Fixed.** Found by a reviewer.

**How it showed.** In a review, in virtual time and on real processes beside 0.4. A cell restarts during an upgrade. A server dies, its successor dies before the other two have heard it, and that seat moves again.
Both survivors stop as forks, and the cell waits for the override.

**Cause.** The fix of [bug 3](03-backup-and-two-former-members.md). An [untold era](../rejoining.md#during-an-upgrade) ends only when a successor is heard, and a disk whose era is two changes old has forked.
But a seat moves again without its successor having been ready.

**Fix.** A replica that keeps its seat, and hears in turn of two changes of the same seat, counts them as one.

**Test.** `untold_eras::sound_disks_go_on_when_successors_die_unheard_and_their_seat_moves_again`, in `crates/replica/tests/group`.

**Cost.** A replica saves which seat moved last, in three bytes where earlier releases don't look.

**Review.** A review read the rule against restarts between the changes, changes of two seats, and a holder that misses a map, and found no hole.
Each holder hears of each change, since a seat moves only once both others are ready in the present generation.

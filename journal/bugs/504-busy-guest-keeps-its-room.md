# 504. A write waits in vain for the room of a guest that is written all the time

**Fixed.** A model found it while checking [bug 496](496-gathering-fills-a-cell.md)'s fix.

**How it showed.** One cell held five hashes of 500 KB as guests, which ten clients kept incrementing. The other cells were 30% full. Four large writes in a row got `UNAVAILABLE`, over 10 s.

**Cause.** A move fails if its item is written meanwhile. Only a drain then held the item's writes back.

**Fix.** So does a cell in which a write waits for room, once a guest's move has failed in that way.

**Test.** `so_does_a_write_beside_a_guest_that_is_never_left_alone`, in the node's `room_for_writes::`.

**Cost.** That guest's writes wait for its move, for up to 2 s.

**Checked** by another model, which found nothing. Beside six guests that twelve clients kept incrementing, large writes took about 0.2 s, and no increment failed, was lost or waited over 0.14 s. Just after one other cell was paused, one write of three got `UNAVAILABLE`, perhaps because that cell still counted as open.

# 39. A lower capacity is confirmed while a mirror holds more

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** A follower that heard neither its cell nor the coordinator went on as a mirror, and held 1,625 bytes of a promised 1,381.

**Cause.** The order waits only for each cell's leader. A mirror's room came from the last capacity that its own server knew.

**Fix.** A mirror has room only while its replica has a lease, and a capacity counts as soon as it is in that replica's log. A leader applies
an entry only once every follower with a lease has it. A paused process drops its copies in its first step after it wakes.

**Test.** `mirrors::a_lower_capacity_is_not_confirmed_while_a_mirror_that_is_behind_holds_more`.

**Cost.** A mirror drops its copies whenever its own replica loses its lease, as in an election. Routers then read at the owners, until it has filled again.

**Review.** A review read the fix against spares, elections and paused servers, and found nothing.

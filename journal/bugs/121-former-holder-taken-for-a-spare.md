# 121. A former holder is given a seat in another cell, and answers as if it had no disk

**Fixed.** Found by the fault simulation.

**How it showed.** Seed 3004538 of the simulation with `--wide`, on the way to the fix of bug 115. A spare takes a seat and loses it again while its heartbeats are lost.
It is given a seat in another cell, and a disk of the first cell is emptied. That cell waits for good. With an old disk instead, it would have lost writes.

**Cause.** The coordinator went by a heartbeat from before the server had any disk. And a server with a seat closed the replica of the one that it had left, and told its successor that it had no disk.

**Fix.** A server whose successor isn't ready is a spare for another cell only once its heartbeat is of the present map. One that has both disks answers for both.

**Test.** `successors::a_former_holder_is_no_spare…` and `…that_has_a_seat_in_another_cell…`, in `crates/node/tests/cluster`.

**Cost.** Such a spare may be chosen a heartbeat later.

**Review.** A review read both rules, and found no way round them.

# 496. Reads alone fill a cell, and writes then get `FULL` though the cluster has room

**Fixed.** A model found it by running a feature store on real processes.

**How it showed.** Four cells of 20 MB were 61% full. Forty seconds of reads took one to 98%. Writes that left the cluster under 73% full then got `FULL` for 827 to 1,529 of 8,000 keys.

**Cause.** Gathering stopped at 98% of the capacity, and writes at 99%, however empty the other cells were. A cell sent items away only from its next report on, and no write waited for that.

**Fix.** Gathering takes at most a third of the mean cell's free room. A cell that writes are filling sends its guests away, and a write that doesn't fit waits for that ([the design](../room-for-writes.md)).
`HuddleNearCapacity` now also fires for one full cell.

**Tests.** `room_for_writes::` in the node's tests. `GatherUntilFull`, `KeepGuestsUntilFull` and `RefuseBesideGuests` each plant one of the old rules. `finds/mixes/gathering_fills_a_cell.py` is the case on real processes.

**Still so.** Giving room back takes permits. If writes need it faster than the budget allows, they get `UNAVAILABLE` meanwhile. While the budget is zero they get `FULL`. A `pause` lets items leave for a write that waits.

**Cost.** A read group that is larger than a third of a cell's free room gathers more slowly, since cold items must leave first.

**Review.** Another model tried twelve kinds of large write, a drain, a new cell, a restore, and 40 s of appends beside killed and paused leaders, on real processes. No write was lost or got `FULL`, and moves came to rest. Full clusters and a full tag said `FULL`, mostly within 0.3 s.
Other tries found bugs [504](504-busy-guest-keeps-its-room.md) and [507](507-young-cluster-says-full.md), and two costs. Writes that need room get `UNAVAILABLE` while the coordinator is down, and 4 of 120 did just after the emptiest cell had stopped. And in four cells that were 80% full, read groups of a tenth of a cell had a fan-out of 1.8 after 2,400 reads, where 0.7 had 1.1 after 1,200.

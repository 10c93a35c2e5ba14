# 189. A drain that the disks can't take stalls in silence, and cancelling it doesn't bring writes back

**Fixed in part.** Found by a tester of the core.

**How it showed.** No fault. Two cells with a capacity of 32 MiB, on disks of 96 MiB, held 260,000 items `u:N`: a tenth of their capacity. A drain was accepted and stalled.
Every new key got `FULL`, also 90 s after a cancel, and `huddle status` named no wait.

**Cause.** Slots went at once, far ahead of their items. The target got a pointer for each key, and the source listed each in two more indexes, whatever its disk said.
So both became short of space (45). After the cancel, the source would have shrunk by taking its slots back, but a short cell declines every offer.

**Fix.** A cell hands over no more slots while 1,024 items have yet to follow theirs, if it may not grow or its leader's disk is within 256 MiB of being short (`crates/cell/src/leader/homing.rs`).
So the source keeps the room to take everything back. A short disk is now one of its server's waits, and during a drain `huddle status` asks every server for those.

On real processes, the first case still stalled, but only the target was short, and the status said so. Each way out was run once, with an ample move budget:

| way out | result |
|---|---|
| cancel | each cell had its own items, and took new keys, within 30 s; within 20 s with 310,000 items |
| larger disks | the drain ended within 30 s |
| deleting four fifths of the keys | within 30 s |
| a new cell | within 50 s |

**Still open.** The drain is accepted, and its target answers `FULL` to new keys until the operator acts. `drains::a_drain_that_the_other_disks_cannot_take_is_refused` is expected to fail.
A refusal needs each disk's room in the cells' reports, and a forecast of what the items will take there. That hasn't been tried.
From reading the code: a source that is short itself, or that writes have filled meanwhile, still takes nothing back. Two short cells that each hold 1,024 items for the other
hand no slots to a new cell, and need larger disks or deletes. A crowded slot (49) still goes whole.

**Test.** `drains::a_cell_that_is_short_of_space_hands_over_slots_only_as_their_items_follow` and `a_drain_that_waits_for_disk_space_says_so_…`. The simulated disk doesn't measure its table, so the cancel was checked only on real processes.

**Cost.** On such a disk, slots go to a new cell or leave a draining one no faster than the move budget lets their items, and stop while moves are paused.
During a drain, a status takes one more question for each server. At other times, only the coordinator's hosts show a short disk in the status; every server logs it.

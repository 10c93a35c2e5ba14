# 189. A drain that the disks can't take stalls in silence, and cancelling it doesn't bring writes back

**Partly fixed.** Found by a tester of the core.

**How it showed.** No fault. Two cells with a capacity of 32 MiB, on disks of 96 MiB, held 260,000 items `u:N`: a tenth of their capacity. A drain was accepted and stalled.
Every new key got `FULL`, also 90 s after a cancel, and `huddle status` named no wait.

**Cause.** Slots went at once, far ahead of their items. The target got a pointer for each key, and the source listed each in two more indexes, whatever its disk said.
So both became short of space (45). After the cancel, the source would have shrunk by taking its slots back, but a short cell declines every offer.

**Fix.** A short disk is now one of its server's waits, and during a drain `huddle status` asks every server for those.

**What failed.** A cell with little space to spare handed over no more slots while 1,024 items had yet to follow theirs. A cancel then restored the state before.
We undid that, because a tester of the fix found two stalls without any fault. `add-cell` no longer rescued full disks after deletes, since tombstones counted as left behind.
And a draining cell kept its slots, and so grew, while new keys came faster than the move budget.

**The refusal.** Each heartbeat now says how much disk the server's table calls for, and how much more it may. A drain is refused unless the leaving tables fit in 90% of the room on the other cells' fullest disks.
A cell whose disk couldn't take the largest table gets a smaller share, and a short one gets none. That also explains a drain that one short target held up for 200 s: shares went by capacity alone.
In the setting above, the order now says that it needs 65 MB, and finds 17. It refused 150,000 items too, and drains of 110,000 to 130,000 ended with no failed write. Servers that share a file system each count all of its room.

**The cancel.** The source grows as its slots leave, and may become short. It now takes slots even so, if it gave them away itself, still has items to send home, and is offered them by a cell that isn't draining.
On real disks, with 300,000 small items and at most 14 MB to spare, it was still short 30 s after a cancel. Now it was sound after 5 to 11 s, and refused its new keys until then.
So the cancel had left the slots away for good, but in that setting had refused no key, since the other cell took them all. We didn't try it with both cells short.

**Still open.** The source still grows by its two indexes. If that makes its disks short, a key that waits there can't grow, and gets `FULL` while other cells have room. Holding the slots back is what failed above.
Moving each refused key first would help only as fast as the budget allows, and wasn't tried. Nor can the indexes go, since a cancel and old log entries rely on them.

**Tests.** `drains::a_key_can_grow_while_it_waits_in_a_cell_that_its_drain_made_short_of_space` is expected to fail. `drains::a_drain_that_the_other_disks_cannot_take_is_refused`, and the two beside it. `a_cell_that_its_drain_made_short_of_space_takes_its_slots_back_and_can_be_drained_again` replaces an expected failure that asked for the cure which we undid.

**Cost.** During a drain, a status takes one more question for each server. At other times, only the coordinator's hosts show a short disk in the status; every server logs it.

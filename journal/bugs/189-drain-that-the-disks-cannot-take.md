# 189. A drain that the disks can't take stalls in silence, and cancelling it doesn't bring writes back

**Fixed in part.** Found by a tester of the core.

**How it showed.** No fault. Two cells with a capacity of 32 MiB, on disks of 96 MiB, held 260,000 items `u:N`: a tenth of their capacity. A drain was accepted and stalled.
Every new key got `FULL`, also 90 s after a cancel, and `huddle status` named no wait.

**Cause.** Slots went at once, far ahead of their items. The target got a pointer for each key, and the source listed each in two more indexes, whatever its disk said.
So both became short of space (45). After the cancel, the source would have shrunk by taking its slots back, but a short cell declines every offer.

**Fix.** A short disk is now one of its server's waits, and during a drain `huddle status` asks every server for those.

**What failed.** A cell with little space to spare handed over no more slots while 1,024 items had yet to follow theirs. A cancel then restored the state before.
We undid that, because a tester of the fix found two stalls without any fault. `add-cell` no longer rescued full disks after deletes, since tombstones counted as left behind.
And a draining cell kept its slots, and so grew, while new keys came faster than the move budget.

**Still open.** The drain is accepted, its target answers `FULL` to new keys until there is room, and a cancel doesn't help. A refusal needs each disk's room in the cells' reports, and a forecast of what the items will take there. That hasn't been tried.
The same tester saw one short target hold a drain up for over 200 s, though another had room. That wasn't traced.

**Test.** `drains::a_drain_that_waits_for_disk_space_says_so_…`. `a_drain_that_the_other_disks_cannot_take_is_refused` and `a_cell_that_is_short_of_space_hands_over_slots_only_as_their_items_follow` are expected to fail.

**Cost.** During a drain, a status takes one more question for each server. At other times, only the coordinator's hosts show a short disk in the status; every server logs it.

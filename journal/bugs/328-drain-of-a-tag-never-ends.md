# 328. A drain never ends if no one cell has room for a tag's names

**Partly fixed.** A model testing the operator's tools found it.

**How it showed.** Four cells were 60% full, and one with 40,000 keys of one tag was drained. None of those ever moved, and the status named no wait.

**Cause.** A slot goes whole, to a cell that can reserve room for all its names. Every cell declined, and none made room. As in [bug 208](208-huge-tag-fills-its-cell.md), a cell only ever sent cold items away, and only once it was full.

**Fix.** A cell that declines a large directory from a draining cell is *pressed* for that room, and sends items away until it has it, warm ones too. The drain keeps offering the slot to that one cell.

That frees nothing if its items are hardly larger than their pointers, and doesn't happen under `--placement hash`. So a cell that has nothing to send reports how much it lacks. The coordinator then gives
as large a share of that cell's slots to the others, by their room. Their items follow, and leave no pointers. Only the cell that the drain is aimed at does so, and only once its last share has gone.
This changes the coordinator's goal alone, which may change at any time, so the slots travel as they always do. Cancelling the drain brings them back.

We found a third cause by reading. A handover reserved an eighth more than its names, so a tag that filled over 89% of a cell fitted in none, even an empty one. It now adds at most half of what the names leave free.

**What failed.** At first the drain still tried every cell in turn. Both others then kept room for it, and neither took the other's items.

**Still open.** Two tags whose names together exceed the capacity can't share a cell. If the cell that the drain is aimed at has such a tag, the drain waits until another cell has the room, or the capacity is raised.
If all cells have one, only splitting a slot would help, as in bug 208.

**Tests.** `tags::a_cell_makes_room_for_the_names_of_a_tag_that_is_drained` and the three after it, of which `so_does_a_cell_of_tiny_items` was an expected failure. `backups/drain_of_a_tag_never_ends` in `checks/finds`.
`a_drain_ends_though_every_cell_has_a_huge_tag` is expected to fail.

**Cost.** Such a drain takes more moves, and leaves the cell with the tag fewer other slots.

# 328. A drain never ends if no one cell has room for a tag's names

**Partly fixed.** A model testing the operator's tools found it.

**How it showed.** Four cells were 60% full, and one with 40,000 keys of one tag was drained. None of those ever moved, and the status named no wait.

**Cause.** A slot goes whole, to a cell that can reserve room for all its names. Every cell declined, and none made room. As in [bug 208](208-huge-tag-fills-its-cell.md), a cell only ever sent cold items away, and only once it was full.

**Fix.** A cell that declines a large directory from a draining cell is *pressed* for that room, and sends items away until it has it, warm ones too. The drain keeps offering the slot to that one cell.

**What failed.** At first the drain still tried every cell in turn. Both others then kept room for it, and neither took the other's items.

**Still open.** A cell can't make room this way if its items are hardly larger than their pointers, nor under `--placement hash`. Adding a cell or raising the capacity ends such a drain. The cure would be to have the coordinator move the target's other slots away first. There was no time to try it.

**Tests.** `tags::a_cell_makes_room_for_the_names_of_a_tag_that_is_drained` and `backups/drain_of_a_tag_never_ends`. `tags::so_does_a_cell_of_tiny_items` is expected to fail.

**Cost.** Such a drain takes more moves.

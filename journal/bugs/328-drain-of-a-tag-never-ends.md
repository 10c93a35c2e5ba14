# 328. A drain never ends if no one cell has room for a tag's names

**Partly fixed.** A model testing the operator's tools found it.

**How it showed.** Four cells were 60% full, and one with 40,000 keys of one tag was drained. None of those ever moved, and the status named no wait.

**Cause.** A slot goes whole, to a cell that can reserve room for all its names. Every cell declined, and none made room. As in [bug 208](208-huge-tag-fills-its-cell.md), a cell only ever sent cold items away, and only once it was full.

**Fix.** A cell that declines a large directory from a draining cell is *pressed* for that room, and sends items away until it has it, warm ones too. The drain keeps offering the slot to that one cell.

**What failed.** At first the drain still tried every cell in turn. Both others then kept room for it, and neither took the other's items.

We also had a cell that could send nothing away report how much it lacked. The coordinator gave as large a share of that cell's slots to the others, by their room. With a smaller reserve, drains then ended beside tiny items, under `--placement hash`, and for a tag that nearly fills a cell.
But a model testing that fix showed on real processes that it filled other cells. If one taker was paused for 7 s, all slots went to the other, which refused about 70% of new keys for good, in 3 runs of 3. With no fault, about half of the runs gave `FULL` for seconds.
A drain that waits harms no client, so we undid it. Awaiting every report and capping each share by its taker's room may cure the first form. We didn't trace the second.

**Still open.** Sending items away frees nothing if they are hardly larger than their pointers, and doesn't happen under `--placement hash`. A handover reserves an eighth more than its names, so a tag that fills over 89% of a cell fits in none. And two tags whose names together exceed the capacity can't share a cell.
The drain then waits until a cell has the room, or the capacity is raised. If all cells have such a tag, only splitting a slot would help, as in bug 208.

**Tests.** `tags::a_cell_makes_room_for_the_names_of_a_tag_that_is_drained` and `backups/drain_of_a_tag_never_ends` in `checks/finds`.
The four tests after the first are expected to fail.

**Cost.** Such a drain takes more moves.

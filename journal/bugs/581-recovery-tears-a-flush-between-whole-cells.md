# 581. A recovery leaves a flush half done between two whole cells

**Fixed.** We found it by reading, beside [bug 580](580-drain-takes-a-flushes-word-away.md).

**How it showed.** In a scripted test, the deciding cell and one other had marked a flush. The deciding cell was then lost, or salvaged from a disk without the mark. The third cell gave its hold up,
and so kept its part of an `MSET` that had no key in the lost cell.

**Cause.** A cell that holds took the deciding cell's removal, or its word after a salvage, as proof that nobody had marked.

**Fix.** During a mend it first asks every other cell, and marks if any has. The step "settle" doesn't end while a cell has an open hold, so no hold from before a recovery outlasts that rule.

We considered having every cell tell all others of each mark. That needs no rule for mends, but takes a message for every pair of cells in every flush.

**Cost.** One round of messages for each hold that a recovery meets. A mend needs every cell anyway.

**Test.** `whole_cells_do_alike_if_the_deciding_cell_is_lost_or_forgets_its_mark`, which catches `TrustLostDecider`.

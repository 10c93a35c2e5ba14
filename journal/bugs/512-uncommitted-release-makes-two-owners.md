# 512. A release that a salvaged disk never committed can replace an item in a whole cell

**Open.** A model found it while it reviewed [bug 511's fix](511-salvaged-tail-outranks-a-whole-cell.md). The rule of 0.7 has it too. It takes the loss of two of a cell's disks, but the recovery's plan doesn't name the loss, as it promises to.

**How it showed.** In a scripted test, a deposed leader logged the release of an item to a cell that was cut off, and that entry was never committed. The item then moved to a third cell, and took a confirmed write. The deposed leader's disk was salvaged. The cut-off cell adopted its old copy, and the mend kept that one.

**Cause.** Both owners are whole cells, and both copies have the same epoch, so the later announcement wins.

**A possible cure.** An item that is adopted from a salvaged source, by a move from before the salvage, should claim no more than that source would. That needs a stored mark on such items until the mend has ended. It wasn't tried.

**Test.** `salvaged_tails::nor_one_that_has_moved_once` is expected to fail.

# 519. A salvaged cell takes back the earlier of two moves of one item

**Fixed.** [Bug 512's fix](512-uncommitted-release-makes-two-owners.md) brought it, and it was never released. A model that reviewed that fix found it.

**How it showed.** An item went from cell 1 to cell 0, came back, was written, and was released to cell 2. Both moves were still open. Cells 0 and 1 were salvaged, and cell 0's old disk still had the item staged.
Cell 1 took that copy back first, and then cancelled the second move without taking its copy. So the item went back two confirmed writes, though the whole cell 2 had held the latest.

**Cause.** `TakeBack` left out any item that the cell already owned.

**Fix.** It takes an item whose epoch is higher than that of the one which it owns. Within one disk's history epochs only rise, so only an earlier move's copy is replaced.

**Test.** `salvaged_tails::of_two_open_moves_of_one_item_the_later_is_taken_back`.

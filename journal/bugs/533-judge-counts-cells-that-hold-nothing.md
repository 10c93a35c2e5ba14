# 533. The simulation's judge wants a new user on the disks of a cell that holds nothing

**Fixed, in the judge.** Three seeds of [bug 529](529-twelve-seeds-fail.md) showed it. A power cut would have undone nothing: two servers of the only cell with keys had synced the user.

**Cause.** The judge took the number of cells from the maps that were on disks at the instant of the answer. That number was changing.

- In seed 7219049 the user was saved while there was one cell. The answer waited for the coordinator to confirm its lead, and a second cell was added meanwhile. That one can start only with a later map, which has the user.
- In seeds 7206009 and 7215609 the order waited for a drained cell, until that was removed. The coordinator's log had the removal, but no server had yet synced it as its map.

**Fix.** The judge takes the fewest cells of any committed map that has had the change since the order was given. Its check of what a recovery keeps is unchanged.
The second case led to [bug 532](532-drained-cell-vouches-for-an-old-map.md), which was real.

**Test.** Only those seeds, which pass on `09068f24` with this change. The planted `ConfirmUnsavedSetting` is still caught, in 2 seeds of 30.

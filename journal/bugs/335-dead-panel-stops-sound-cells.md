# 335. A dead panel and one silent holder stop writes in sound cells

**Open.** A model reviewing 0.6's manual found it among the stated limits.

**How it shows.** If all four cells of a panel and one holder of copies are down, writes to the copied keys fail in cells that are sound. After an election there, all of that cell's writes do.

**Cause.** A fence must be saved in one cell of every panel, because a reader may ask any one panel whether its copies still count.

**No fix is possible without a clock, or without asking the owner.** Suppose that a reader may use a copy once it has heard some cells, which don't include the owner. Let those cells and the holder fall silent.
The owner can't tell whether they are dead, or cut off together with a reader. If it takes the write, that reader hears just what it would have heard without the write, and returns the old value.
So any cells that can vouch for a copy can also block its fence. Other panels would only change which cells those are.

A lease would end the wait, but a frozen clock would then give old values. Asking each owner is what `huddle admin panels off` does, at the price of bundles.

One part could be mended, and wasn't tried. A new leader blocks all its writes because it doesn't know what the holder has. Logging the grants would tell it.

**Test.** `a_dead_panel_and_a_silent_holder_stop_no_write_to_a_sound_cell`, which is expected to fail.

# 335. A dead panel and one silent holder stop writes in sound cells

**Open.** A model reviewing 0.6's manual found it among the stated limits.

**How it shows.** If all four cells of a panel and one holder of copies are down, writes to the copied keys fail in cells that are sound. After an election there, all of that cell's writes do.

**Cause.** A fence must be saved in one cell of every panel, because a reader may ask any one panel whether its copies still count.

**What to try.** Find a quorum of cells for fences that no single panel can block. No fix has been tried.

**Test.** `a_dead_panel_and_a_silent_holder_stop_no_write_to_a_sound_cell`, which is expected to fail.

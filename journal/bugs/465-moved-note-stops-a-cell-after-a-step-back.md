# 465. A cell answers no read if clocks are set back after a note has moved there

**Fixed.** No release had it. The simulation found it at `7b824204`, in seed 72000241 of `--workload scripts`. It has the symptom of [bug 462](462-miss-fails-in-a-doubt-after-a-step-back.md), and another cause.

**How it showed.** A new cell was offered a key that was [a note of an expiry](260-snapshot-misses-a-commit-before-expiry.md#notes-of-an-expiry). Its clocks were then set back, and ended 40 minutes behind that expiry. A read of a missing key there failed with everything up, and so would every read until the clocks had caught up.

**Cause.** Such an offer makes every key of the cell count as a note. The entry that says so had no date, and the cell had had no other entry with one. A step back is noticed only against the latest date in the log. So the cell's time was never set back, and the note stayed ahead of the clocks.

**Fix.** The leader first logs the date, if the expiry is over a second ahead of the cell's time. Any write would log the same date, so the cell gets into no state that it couldn't reach before. A step back then has the effects that it has in a busy cell, including what is left of bug 260.

**Test.** `a_cell_is_read_if_clocks_are_set_back_after_a_note_has_moved_there`, in `crates/node/tests/cluster/commits/last_moment.rs`.

**Cost.** One more entry when a note is offered to a cell that has been quiet for a second.

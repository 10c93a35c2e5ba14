# 98. A cell that was frozen with its clocks, and written off, serves when it thaws

**Open.**

**How it showed.** All three servers of a cell were frozen with their clocks, and the operator wrote the cell off. They thawed out of the others' reach, and answered a read. A router with an old map would take that answer.

**Cause.** A server answers under a pass, which lasts 8 s by its own clock. Two thawed servers vouch for each other's reads, since neither knows of the write-off.

**Fix.** None. Word from another cell would have to reach every read and write after it began. With two cells, neither could then serve while the other is down (bug 29). With more it is possible, for a round trip between cells in every read and write, and has not been tried. Don't thaw servers that were written off: end them.

**Test.** `a_cell_that_was_frozen_and_written_off_answers_nothing` in `crates/node/tests/cluster/frozen_clocks.rs`, which is expected to fail.

**Cost.** None.

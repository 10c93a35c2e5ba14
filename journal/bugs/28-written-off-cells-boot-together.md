# 28. Written-off cells serve again if many boot together, or if they stopped on 0.3

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `most_cells_were_written_off_and_boot_first` and `written_off_cell_had_stopped_on_0_3`: a key read `old` after `new` was saved.

**Cause.** A roll call needed only most cells, or three, though any one cell can write off the rest. In the format of 0.3 there was none.

**Fix.** A server without a pass needs a cell that is serving, or else every other cell (`crates/node/src/roll_call.rs`). In the format of 0.3 it asks for greetings, and puts a roll call
to those whose handshakes show a later program.

**Test.** `most_cells_are_written_off_and_boot_first` and `a_written_off_cell_that_stopped_in_the_format_of_0_3_…`, in `crates/node/tests/cluster/write_offs.rs`.

**Cost.** After a cold start no cell serves until every cell has a leader, is written off, or the override is used. The slowest cell sets the time. A roll call may now be sent while the format is 5.

**Review.** A review found a hole. A server that was down while a cell was added asked only the cells of its old map. It got a pass, and shared it once its peers had booted. Now a server of
its own cell must answer too, which brings the map up to date (`a_server_whose_map_lacks_the_cell_that_is_left_…`). That may add 0.1 s to a cold start.
It also found that the only cell, written off for one that was added after its loss, served again at its next boot: it had nobody to ask. That write-off is now refused
(`the_only_cell_is_not_written_off_…`). A cluster that has lost every cell must be founded again.

**In 0.6.** [The router's guard](../the-guard.md) has replaced roll calls. It gives up a part of this fix, to end the wait after a cold start: half of the cells that boot first serve a router that reaches no survivor. That is now part of [bug 29](29-written-off-while-cut-off.md).

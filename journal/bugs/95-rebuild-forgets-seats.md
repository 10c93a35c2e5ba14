# 95. A rebuild forgets a change of seats, or the end of a drain

**Fixed in part.**

**How it showed.** By reading, and then in two tests. No server that answered the rebuild had heard of the change. A cell whose seat had moved never served again after a restart, since its new holder
gave the seat up. A drained cell came back without disks or a leader, and held up recoveries and cold starts.

**Cause.** A rebuilt map replaced every earlier one, whatever that knew.

**Fix.** A server keeps its map if a rebuilt one has forgotten what became of its cell, and sends it to the coordinator. That takes the later seats, or removes the cell (`recall_cells`, in `crates/coordinator/src/rebuilding.rs`).

**Still open.** These are waits. No answer is wrong.

- The rebuilt coordinator has given the forgotten successor a seat in another cell. The first cell then serves nothing once a server that knew of the change returns, even if it served until then.
  `huddle admin replace` on that successor ends it, and loses nothing. Don't write the cell off: its data is sound.
- A drain was forgotten from its start, or the drained servers never return. The empty cell holds up recoveries and cold starts until it is written off, which loses nothing.
- A cell all three of whose seats changed unheard is not recognised. Its disks are kept. No test shows this one.

**Test.** `crates/node/tests/cluster/forgotten_cells.rs`. `a_cell_whose_forgotten_successor_sits_elsewhere_…` and `a_cell_whose_whole_drain_was_forgotten_…` are expected to fail.

**Cost.** Such a server counts as down for a few seconds more, or until the first of those waits ends.

**Review.** A second review let a spare return late with a change that its cell had never heard of, also after another change of the same cell. Nothing broke. It showed the first two waits, and tested their ways out.

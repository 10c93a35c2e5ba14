# 95. A rebuild forgets a change of seats, or the end of a drain

**Fixed.** Found by reading the code.

**How it showed.** By reading, and then in two tests. No server that answered the rebuild had heard of the change. A cell whose seat had moved never served again after a restart, since its new holder
gave the seat up. A drained cell came back without disks or a leader, and held up recoveries and cold starts.

**Cause.** A rebuilt map replaced every earlier one, whatever that knew.

**Fix.** A server keeps its map if a rebuilt one has forgotten what became of its cell, and sends it to the coordinator. That takes the later seats, or removes the cell (`recall_cells`, in `crates/coordinator/src/rebuilding.rs`).
If the forgotten successor has meanwhile got a seat in another cell, a spare takes that one first.

In format 7 no cell's number is used twice, so this also holds if all three seats changed, or the whole drain was forgotten. A map of an earlier format, or from the middle of a recovery, counts only if it shares a server with
the rebuilt cell, and ends only a drain that the rebuild knew of.

**Test.** `crates/node/tests/cluster/forgotten_cells.rs`.

**Cost.** Such a server counts as down for a few seconds more, or until there is a spare. If none of a drained cell's servers returns, nobody can tell it from a cell that is down: it must be written off, which loses nothing.

**Review.** A second review let a spare return late with a change that its cell had never heard of, also after another change of the same cell. Nothing broke. It showed two waits, which have since been mended.
A third saw the tests of those two fail without their fixes. It showed that a rebuild can also forget a write-off, which is [bug 109](109-stray-rebuild-undoes-write-off.md).

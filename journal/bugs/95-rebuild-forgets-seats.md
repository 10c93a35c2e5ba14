# 95. A rebuild forgets a change of seats, or the end of a drain

**Fixed.**

**How it showed.** By reading, and then in two tests. No server that answered the rebuild had heard of the change. A cell whose seat had moved never served again after a restart, since its new holder
gave the seat up. A drained cell came back without disks or a leader, and held up recoveries and cold starts.

**Cause.** A rebuilt map replaced every earlier one, whatever that knew.

**Fix.** A server keeps its map if a rebuilt one has forgotten what became of its cell, and sends it to the coordinator. That takes the later seats, or removes the cell (`recall_cells`, in `crates/coordinator/src/rebuilding.rs`).

**Test.** `crates/node/tests/cluster/forgotten_cells.rs`.

**Cost.** Such a server counts as down for a few seconds more. It stays so if one of its cell's servers has been given another seat meanwhile. The order `write-off` is then the way out, as it is for a
drained cell whose servers never return, or whose drain was forgotten from its start. A cell all three of whose seats changed unheard is not recognised either. Its disks are kept.

# 27. A written-off cell serves again, on the word of an empty disk

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `written_off_cell_is_vouched_for_by_an_empty_disk`: a key read `old` after `new` was saved.

**Cause.** Any server answered a roll call from whatever map it had, even one that the asker had just given it.

**Fix.** Only a leader with its lease vouches for another cell, and only if neither its log nor its map has the write-off (`crates/node/src/node/vouching.rs`). During an upgrade,
an earlier release's servers still count as they did, two for a cell.

**Test.** `an_empty_disk_and_a_server_that_missed_a_write_off_…`, in `crates/node/tests/cluster/write_offs.rs`.

**Cost.** A cell without a leader vouches for nobody. With bug 28's fix, **one server that doesn't return from a power cut of the whole cluster keeps every cell waiting**, unless it had been
excluded. The override, which its own cell needs anyway, ends that. [No rule avoids it](../recovery.md#what-no-rule-can-do).

**Review.** A review reran the case, and upgraded five cells from real 0.3 and 0.4 under load, without a failed read. It found no way for an empty disk to vouch. For a server with an old map, see bug 28.

**In 0.6.** [The router's guard](../the-guard.md) has replaced roll calls. It gives up a part of this fix, to end the wait after a cold start: half of the cells that boot first serve a router that reaches no survivor. That is now part of [bug 29](29-written-off-while-cut-off.md).

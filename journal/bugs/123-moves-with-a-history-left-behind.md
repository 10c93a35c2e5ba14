# 123. An item that is moved to two servers that an override left behind is lost

**Fixed.** Found by reading the code.

**How it showed.** By reading, and then in a test. A cell was [overridden beside two servers](97-override-leaves-two-running.md) that were only cut off, and the recovery had ended.
Their cut ended just as a sound cell, which had no answer from the new history, tried their seats with an offer. They staged the item, it was released to them, and then they heard of the override. Nobody owned the item.
By reading, they could also cancel a move that the new history had released, or offer an old value in place of a new one.

**Cause.** Such servers stop taking part in moves once they have the map, which may take until their next heartbeat, or longer if messages are lost. A pass isn't needed for moves.
The other cell did have the map, but a message didn't say which history it was from.

**Fix.** A cell that was ever overridden begins each frame of moves with its number of overrides. A leader drops a frame with fewer than its map has (`may_be_left_behind`, in `crates/cell/src/leader/reconciling.rs`).
While its log has a recovery that its map lacks, it drops all frames from such cells.

**Test.** `crates/node/tests/cluster/left_behind_moves.rs`.

**Cost.** Format 7 adds `MoveMessage::History`, two bytes in each frame of such a cell.

**Review.** A review read the fix, and moved items throughout overrides on real processes, also while the old pair returned. No key was lost.

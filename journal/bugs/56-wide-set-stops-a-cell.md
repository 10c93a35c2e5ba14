# 56. Small writes to a wide set stop a cell's writes

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** 2,000 small `SADD`s to a set of 130,000 members stopped all of its cell's writes for 30 s after the clients had left. Restarts didn't help.

**Cause.** A leader bounded its unapplied entries by their bytes, but an entry costs what its item does. So does any edit that depends on the value: of a hash,
a string's end, or an expiry, and a script's swap. Checkpoints went by bytes too, so a restart could have 30 s of such work to do again.

**Fix.** A leader weighs each request before it enters the log (`cell/src/backlog`): its bytes, 256 for each key, and each item that it reads, with all that unapplied entries
may add to it. Light requests (up to 16 KiB) and heavy ones may each have 8 MiB of work in the log, which is about 0.2 s of the widest sets. The rest wait outside it,
where items take turns, so other keys' writes pass. A checkpoint starts after 64 MiB of work. An item whose size only the disk knows is guessed at, so that 32 such entries fit.

**Test.** `heavy_writes.rs` in `node`: a set, the expiries of many items, an item that the entry before makes large, and a restart. The case `small_writes_to_a_wide_set_stop_a_cell` passes.

**Cost.** One more look-up at the leader for each edit that reads its item. A write may wait at the leader for 1.5 s. It is then refused, and sent again only if as much of its deadline is left.
Writes that overlap may change places there. For each sync of the log, a cell takes at most about 8 changes to items of 1 MiB, or 30,000 keys. Waiting writes take up to 64 MiB.

**Review.** A review found that a light write could overtake a heavy one to the same key. Fences make that harmless, but a gateway of 0.4 has none, nor has any during an upgrade: a write that it had given up could undo the next.
Such writes now keep their order in a lane, and are refused if they would pass one in the other (`heavy_writes.rs`). Until the upgrade ends, heavy writes to other keys therefore wait their turn.
It found no way past a fence, a revocation or a change of leader, since each is judged when the write is proposed. Beside floods of changes to 24 wide sets or hashes, transactions of 1,000 changes, scripts, deletes and flushes,
another key's writes took at most 0.7 s, and none failed. The leader changed twice in that run, on a machine with six times too much to do. One entry may still take 0.2 s of CPU.

# 492. A flush leaves half of a confirmed `MSET`

**Fixed.** A model that reviewed the known issues found it. Release 0.7 has it.

**How it showed.** Four clients sent `MSET`s of 20 keys to nine servers. With no fault, 13 of 15 `FLUSHALL`s left only some keys of a confirmed one, for good.

**Cause.** Each cell [marks](../flushes.md) a flush at its own instant, and dooms what is older. One commit's shares could fall on both sides of their cells' marks.
There was a second way. If the gateway died between two marks, or a cell was down for its own, the cells without a mark gave up. Every older write on several cells was then left in part.

**Fix.** `crates/wire/src/write/flush.rs` has the protocol.

- Between its hold and its mark, a cell answers `Busy` to any share of a commit that has several. It says that it holds only once it has no prepared share with a key of that database. So each such commit is decided before the first mark, or has all its shares after their marks.
- One cell decides. It marks first, or gives up after 1.5 s without a word from the gateway. The others ask it every 100 ms, and follow. No cell holds one flush twice, so a late request or answer can't revive a hold.
- A cell that was down follows a mark that may be hours old. So it takes no write to that database while it has had no news of its hold for 1.5 s, or none under its present leader.
- Once all cells hold, the gateway asks them again, since one may have given slots to a cell that it doesn't know. Without that (`AskForHoldsOnce`), the simulation finds writes left in part.
- The gateway releases the holds after half of its deadline, pauses for 100 ms, and begins anew. Otherwise a flush beside a dead cell would fail the other cells' commits.
- After half a second of flushes that follow each other closely, the deciding cell lets none begin until it has held none for 100 ms. Without that, four clients that kept flushing failed 3 of 8 `MSET`s in 8 s. With it none of 335 failed, and the slowest took 0.56 s.

| option | why it lost |
|---|---|
| Only the first rule | It was tried: 70 of 216 writes were left in part without it, and none with it. But a dead gateway still tore older writes, and stopped commits on several cells for 8 s. |
| That, with holds of 1.5 s | A gateway that stalls for about as long has some marks taken and others refused. |
| A cell that holds hands no slots over | It was built, in place of asking again. Three clients that kept flushing then kept a drain from ending (`flush_fails_as_a_drain_ends.py`). |
| Cells that have marked tell the others | Each must store every cell's hold, and the same race is left. |
| Never give up without the deciding cell's word | One dead cell would stop the whole cluster's writes to that database for good. |
| A commit carries the last flush that its shares have seen | Commits wouldn't wait, but every commit's messages and entries would grow, and the second way would be left. |

The others were only argued.

**Tests.** `crates/node/tests/cluster/flushes/whole_writes.rs`, with four planted bugs. The workload of flushes in [the simulation](../simulation.md#flushes-and-races) catches them too. On real processes, `checks/finds/transactions/flush_tears_a_write.py`.

**Cost.** A flush takes two more round trips, and one more entry in turn, since the deciding cell marks first. Commits on several cells of that database wait for about three entries, and for under 2 s if the gateway dies.
A flush now fails while a key of its database is locked for a cell that is down.

**What is left.** [Bug 545](545-flush-gives-up-and-tears.md) has since closed the case of a deciding cell that is out of reach for 8 s, by the option of never giving up. Reads may still see a part of an old write while a flush runs.

**Checked** by another model, which found [bug 502](502-stalled-flush-deletes-later-writes.md) and [bug 505](505-backup-beside-a-flush.md). Otherwise 163 flushes on real processes tore, left and lost none of 11,700 writes, beside moves, backups, an added cell, the deciding cell's drain, and killed or paused gateways and servers.

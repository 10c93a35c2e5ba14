# 430. After a cell dies during a `FLUSHDB`, that connection can use no database

**Fixed.** A model testing [bug 361's second fix](361-flush-fails-in-plain-use.md) found it. That fix made it likely.

**How it showed.** The flush gave `UNKNOWN`. The same connection was then refused a key of another database in a sound cell, for as long as the other cell stayed down.

**Cause.** The dead cell goes on deleting when it returns, so the connection holds back commands that the flush could overtake. It counted every key among those.

**Fix.** It counts only the keys of that database (`crates/redis/src/connection/doubts.rs`).

The same tester showed that the wait outlasted a salvage of that cell. Its leader lacked the flush's first entry, and waited for it as a deposed one must. After a recovery, a leader with a lease now says that it doesn't have the flush.

**Tests.** `transactions/failed_flush_outlasts_a_salvage` and `transactions/failed_flush_blocks_its_connection` in `checks/finds`.

**Cost.** As after any `UNKNOWN`, that connection still can't use the command's own keys until the cell is back, and here those are a whole database. A new connection can.
Letting them through would have a read see a key that the flush then deletes. Locating each key first would spare those of sound cells, and wasn't built.

**The case's set-up.** It once ended without a verdict on an overloaded machine, and its output wasn't kept. 34 further runs, some on one shared core, didn't repeat that. But it had to kill two servers within the flush's two seconds, and a delay of the killing thread gave that very ending. So did any error in that thread's reads, by the code. It now sets up again if the flush ends first.

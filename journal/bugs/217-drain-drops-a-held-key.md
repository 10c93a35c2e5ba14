# 217. A confirmed `MSET` loses keys while a large `{tag}` is drained

**Fixed.** It was lost data, with no fault. A model testing contended commits beside drains found it.

**How it showed.** Two transactions overwrote the same 300 keys of a slot that was leaving its cell in parts. The first gave them an expiry that had passed. Some of the second's keys were then absent.

**Cause.** A handover's Release gives each locked key a record, so that it stays behind. With one holder, that record lasts until the share is settled. With two, the first could delete the key.
The cell still kept that part of the directory, so it dropped the record, as a home does. The part then left, and the second share found no key, and skipped its write in silence.

**Fix.** While its directory is leaving, a key that a share is yet to write keeps a tombstone. A decided write that finds its key gone, which only a recovery may now cause, is counted, and the server logs an error.
Outside a recovery it also fails an assertion in the tests and the simulation. A release build goes on, since a panic would stop the cell at every start.

**Tests.** `so_it_has_while_the_slot_leaves_in_parts`, in the cell's `model::overwriters`. Its neighbour shows the loss with the shares of format 8, and that it is counted.

**Cost.** A table in memory has an entry for each key that an overwriter is yet to write. It also [counts their room](../overwriters.md).

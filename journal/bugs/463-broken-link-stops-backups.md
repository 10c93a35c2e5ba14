# 463. A gateway that loses its link to one leader can't take a backup

**Fixed.** The model that fixed [bug 456](456-broken-link-stops-flushes.md) suspected it by reading, and we reproduced it. A model testing the fix showed that 0.6 has it too.

**How it showed.** With the gateway's packets to one leader dropped and no other traffic, a backup gave up after its 20 s.

**Cause.** As for a flush, the backup asks on the peer port, so the router never missed that leader, and it didn't hand over.

**Fix.** Flushes, backups and the cells' counts of keys now share `crates/client/src/needed_leader.rs`, which reads from the cell while an answer is awaited. The same backup took 4.2 s. `INFO` needed [another fix](467-info-shows-no-keys.md).

**Test.** The case `record/broken_link_stops_backups`, which fails without the fix.

**Cost.** An answer that takes over 100 ms adds ten small reads a second to its cell. An operator's `HUDDLE.MOVE` and its like still don't make such a leader hand over.

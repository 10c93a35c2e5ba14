# 287. A recovery undoes confirmed deletes in a cell that it calls whole

**Fixed.** A model testing disks and recoveries found it.

**How it showed.** `disks/mend_undoes_a_whole_cells_delete`. Keys moved out of a cell while one of its servers was down, and their new owner deleted them. One recovery then salvaged the first cell from that server, and gave their home up. 20 to 24 of 60 keys came back, with old values.

**Cause.** A mend that made the owner the keys' new home listed each twice: as its own tombstone, and as the salvaged cell's announcement. A home keeps no tombstones, so the first entry dropped it. The second then found no record, and stored a pointer to the stale item.

**Fix.** Before it rebuilds a part of its directory, a cell drops each announcement of a key that it owns at an epoch as high (`crates/cell/src/state/recovery.rs`). That covers the tombstones of expired and evicted keys too. It is a new kind of entry, so those of 0.6 still do what they did.

**Test.** `beyond_the_plan::a_whole_cells_deletes_hold_…`, in `crates/node/tests/cluster`.

**Cost.** One more look-up for each announced key, during a mend.

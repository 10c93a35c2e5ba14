# 91. A bit that flips just after a value's check reaches the client

**Fixed.** Found by the check of the promises.

**How it showed.** One bit of a 1 MB value is flipped in a running server's table, while six clients read it. In some tries one gets the damaged value:
`damage_after_the_checksum_reaches_a_client` in [`admitted.py`](../../checks/faults/admitted.py).

**Cause.** The checksum was taken over the mapped file, and values, keys, headers and the tree's pages were then used from there.

**Fix.** Each page of the tree and each packed value is copied first. The copy is checked, and only it is decoded (`store/src/table/tree.rs`, `view.rs`, `lending.rs`).
A table no longer has any call that lends bytes of its file, so no caller can get this wrong.

That also closed three places where a borrowed value was stored or trusted after its check: the packing of a group, the changed keys in a copy of the table,
and the old entries that a commit reads. LMDB's own writer still reads its map. What it writes is compared with the table's digest afterwards.

**Test.** In `crates/store/tests/disk/lending.rs`, the three that begin `damage_after_its_check`: for values, for heads, and for listed keys.
Two more in `crates/cell/src/state/damage_tests.rs` spoil a real file just after a write or a move has read its item.

**Cost.** Each read takes an allocation and one more copy of its values. Each search of the tree copies and hashes a page at each level, where it hashed only the leaf.
Reads that the location cache answers don't search. With 200,000 keys of 100 bytes, the pages' copies took the servers' CPU time for each key of an `EXISTS` from 3.9 to 4.1 µs,
and of an `MSET` from 61 to 63 µs. That is one run of a debug build on a very busy machine, and within its noise: an `MGET` went from 2.6 to 2.0 µs. No format changes.

**Review.** It read every use of the mapped file in `store/src/table`. Each only copies or prefetches, and what is checked and decoded is the copy. It found no hole.

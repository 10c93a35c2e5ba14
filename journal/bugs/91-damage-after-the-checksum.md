# 91. A bit that flips just after a value's check reaches the client

**Fixed in part.**

**How it showed.** One bit of a 1 MB value is flipped in a running server's table, while six clients read it. In some tries one gets the damaged value:
`damage_after_the_checksum_reaches_a_client` in [`admitted.py`](../../checks/faults/0.4/admitted.py).

**Cause.** The checksum was taken over the mapped file, and the value was sent or copied from there afterwards.

**Fix.** Values are copied first, and the copy is checked: for reads, backups and copies of the table (`store/src/table/lending.rs`, `view.rs`),
and for writes that read their item and for moves (`State::copy_of_record`).

What is left is decoded straight from the file, just after its check: the tree's pages, listed keys, records' headers and pointers, and a cell's own bookkeeping.
To close that, each leaf would have to be copied for each look-up. We haven't tried it.

**Test.** In `crates/store/tests/disk/lending.rs`: `damage_after_its_check_does_not_reach_a_value_that_was_read`. Beside it,
`damage_after_its_check_does_not_reach_a_head_that_was_read` is expected to fail. No test shows that writes and moves use the copy.

**Cost.** Reads are no longer sent straight from the file: each takes one allocation, and one more copy of its values. Backups, copies of the table, moves, and writes
that read their item copy each value and hash it twice. We haven't measured either.

**Review.** A review read the uses of a value that is still borrowed from the file. None stores or sends it. They take its size, its expiry for a copy, or whether it is a watch's placeholder,
which belongs with what is left.

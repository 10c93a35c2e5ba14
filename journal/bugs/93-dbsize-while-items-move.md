# 93. Above 20,000 keys, `DBSIZE` is wrong while items move

**Fixed.** Found by the check of the promises.

**How it showed.** With 21,000 keys, no write and no fault, `DBSIZE` gave as little as 20,800 while 200 keys were moved to and fro.

**Cause.** Above 20,000 keys, `client/src/keyspace.rs` added up the cells' own counts, which are taken at different instants and leave out items between two cells.

**Fix.** It counts as a scan does, at any size. It keeps one page at a time, where it used to keep every key, which was one route of
bug 46 (`dbsize_exhausts_a_gateway`). No budget counts that one page yet.

**Test.** `many_keys_are_counted_exactly_while_some_of_them_move`, in `huddle/tests/cluster/library.rs`, and
`dbsize_is_wrong_while_items_move` in [`admitted.py`](../../checks/faults/admitted.py).

**Cost.** `DBSIZE` takes as long as a whole scan, and loads the cells as much. It has no deadline as a whole, and goes on if its client has
left. A monitor should use `INFO keyspace`, which is still the cells' running count. No format changes.

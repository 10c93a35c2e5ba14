# 93. Above 20,000 keys, `DBSIZE` is wrong while items move

**Open.**

**How it showed.** With 21,000 keys, no write and no fault, `DBSIZE` gave as little as 20,800 while 200 keys were moved to and fro.

**Cause.** Above `EXACT_COUNT_KEYS_MAX`, `client/src/keyspace.rs` adds up the cells' own counts, which are taken at different instants and leave out items between two cells.

**Fix.** None yet. Counting as a scan does at any size would be right, and slow.

**Test.** `dbsize_is_wrong_while_items_move` in [`admitted.py`](../../checks/faults/0.4/admitted.py), which fails on `6001281`.

**Cost.** None so far.

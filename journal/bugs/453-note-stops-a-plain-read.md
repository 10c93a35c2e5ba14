# 453. A read of keys without an expiry waits for a slower cell's clocks

**Fixed.** A model testing [bug 260's fix](260-snapshot-misses-a-commit-before-expiry.md#notes-of-an-expiry), which caused it, found it.

**How it showed.** With one cell 0.9 s behind, an `MGET` of two keys without an expiry took 0.8 to 0.9 s. One had been written by a transaction that had just found a key expired.

**Cause.** Such a key counts as the expired one does. So the query waited until the slower cell's clocks had passed that expiry, and no commit there could find a twin alive any more.

**Fix.** The slower cell's leader logs the query's expiry, if that is at most a second ahead. Commits on several keys that would rely on it then wait, as they do after a transaction from a faster cell. They depend on the difference, and the query doesn't.

**Tests.** `keys_without_an_expiry_are_read_beside_a_note_at_once_though_their_cell_is_behind`, in `crates/node/tests/cluster/commits/last_moment.rs`. The case is `record/note_stops_a_plain_read`.

**Cost.** Such a query takes one more round and one sync. If the cells are between one and two seconds apart, which usually puts one in doubt, it still waits for the part beyond a second.

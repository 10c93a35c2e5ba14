# 370. Pipelined reads are no snapshot beside intersections of large sets

**Fixed.** A model testing the clients found it.

**How it showed.** One packet had `GET a`, 80 `SINTERCARD`s on sets of 1 MB, and `GET b`. It saw half of an `MSET` in 30 of 30 tries, though its replies took under 1 KB. In a `MULTI` the same reads were refused.

**Cause.** Such commands fetch whole items, which counted as replies. Beyond 64 MiB of replies a run of reads is no snapshot.

**Fix.** An item that several commands share counts once. If the items still don't fit, the snapshot has only their digests. Each command then fetches its own items in its turn, and gets `UNAVAILABLE` if one has changed (`put_off_items` in `crates/redis/src/connection/joins.rs`). A `DUMP` still counts as its item, and so does each such command in a transaction that writes.

**What failed.** Versions would be cheaper than digests, but a move gives an item a new one, and these very reads cause moves. The test then failed with no write to any set.

**Test.** `a_pipeline_is_one_snapshot_however_much_their_items_take`, and the case `connectors/small_intersections_pass_the_reply_limit`.

**Cost.** In a run with over 64 MiB of distinct items, a command whose item is written meanwhile fails, where it answered from a later instant. Cells read those items twice.

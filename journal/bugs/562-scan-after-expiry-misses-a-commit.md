# 562. `KEYS`, `SCAN` and `DBSIZE` after an expiry miss a transaction from before it

**Fixed.** A model testing snapshots found it. 0.7 has it too.

**How it showed.** Syncs took 150 ms in one cell. A transaction found `sale` alive, and created `order`. A client found `sale`'s twin gone in another cell, and then no order by any of the three commands, in 12 of 12 tries. `EXISTS` was right.

**Cause.** Only reads of named keys waited for [overdue entries](426-reads-in-turn-miss-a-commit.md).

**Fix.** A question about all keys waits for the last overdue entry, in the same queue (`cell/src/read/locked.rs`). Only a leader answers those, so it has every entry.

**Cost.** A page or a count waits for one write, if a transaction in its cell's log relies on an expiry that is at most 50 ms away.

**Test.** `a_count_of_keys_after_an_expiry_has_the_commit_from_before_it`, in `crates/node/tests/cluster/commits/seen_writes.rs`.

# 457. A key that a transaction wrote shortly before an expiry can't be read during an election

**Open.** The model that fixed [bug 426](426-reads-in-turn-miss-a-commit.md) found it, as a cost of that fix.

**How it shows.** A transaction on several keys relies on one that has under 2 s to live. If its cell's leader dies within 2 s, reads of the keys that it wrote wait for the election, though no write is in flight. So it is after a cell's first such transaction, however long its keys live.

**Cause.** Followers have had [notice](../a-cells-time.md#notices) of those keys, so the leader may have dated another such write that they lack. They can't tell whether it has.

**Why it stays.** A notice for each single write would mend it, but every such transaction would then take two entries, and a busy rate limiter twice the syncs. Without notices the read can be wrong.

**Test.** `a_key_that_was_written_near_an_expiry_is_read_beside_a_dead_leader`, in `crates/node/tests/cluster/commits/last_moment.rs`, is expected to fail.

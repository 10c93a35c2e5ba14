# 561. A read after an expiry misses a write that a transaction had seen before it

**Fixed.** A model testing snapshots found it. 0.7 has it too.

**How it showed.** Syncs took 150 ms in one cell. One client sent `MSET price label`, and a transaction then found `sale` alive and the new price. A reader found `sale`'s twin gone in another cell, and then the old label, in 12 of 12 tries.

**Cause.** [Bug 426's fix](426-reads-in-turn-miss-a-commit.md) made readers wait for the keys of an unapplied entry that relies on an expiry. But that entry's outcome rests on the unapplied entries before it, so those come before the expiry too.

**Fix.** Each unapplied entry knows which ones it *follows* on some key. An entry that relies on an expiry hands that back along those chains (`cell/src/log/reliances.rs`).
The same record serves reads, reading threads, looks, [scans](562-scan-after-expiry-misses-a-commit.md) and [earlier versions](563-snapshot-goes-back-past-a-seen-write.md).

Followers that lack the entries are [bug 566](566-followers-lack-a-seen-write.md).

**What lost.** These were weighed by argument.

| option | verdict |
|---|---|
| Once any entry is overdue, every read with a pending key waits | It is simpler. But one rate limiter would slow unrelated keys, and a hot key would get no looks, since it always has a write pending. |
| A transaction waits until all earlier entries on its keys are applied | It needs no chains. But a busy limiter would get one commit for each sync, and so would plain commands that share its commits. |

**Cost.** A read of such a key waits for one write, if it comes within 50 ms of that expiry or after it. Each item of an unapplied entry takes eight more bytes. An entry is visited again only for an earlier expiry.

**Test.** `a_read_after_an_expiry_has_each_write_that_a_commit_before_it_rests_on`, in `crates/node/tests/cluster/commits/seen_writes.rs`, with the planted bug `OverlookFollowedEntries`. It has chains of two and three writes.

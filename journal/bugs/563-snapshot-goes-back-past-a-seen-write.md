# 563. A snapshot goes back past a write that a transaction had seen before an expiry

**Fixed.** A model following other testers' leads found it. It came with [stamps](../stamps.md), so 0.7 lacks it.

**How it showed.** Syncs took 0.1 s in one cell. After `SET price new`, a transaction read that price and found `sale` alive. After the expiry a client set `closed` in another cell. A slow `MGET` gave `closed` with the old price, in 10 of 10 tries.

**Cause.** The `SET` got its stamp after `closed` did, and relied on no expiry itself. So the query was given the version before it, though a later entry had tied the `SET` to a time before the expiry.

**Fix.** When stamps come, a leader looks up which of those entries [later ones follow](561-read-after-expiry-misses-a-seen-write.md), and sends their expiries to its followers with the stamps. They become a part of the entry's `Effect`, and so also reach its shares in other cells, and holders of copies.
An entry that is proposed after that has a later date than those stamps, and ties nothing.

**What lost.** The finder proposed lowering the bound on recent changes once the transaction is applied. That is too late: the `SET` may be applied, read and copied before then.
A bound on all of the cell's earlier entries would have taken earlier versions from every key beside one rate limiter.

**Cost.** Such a write has no earlier version if the expiry is under 2 s away, so a query that it overtakes takes another round. The news of stamps takes one more byte.

**Test.** `no_earlier_version_lacks_a_write_that_a_commit_from_before_an_expiry_rests_on`, in `crates/node/tests/cluster/commits/seen_writes.rs`, with the planted bug `OverlookFollowedEntries`.

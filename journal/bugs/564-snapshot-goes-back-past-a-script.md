# 564. A snapshot goes back past a script that found its own expiry still to come

**Fixed.** A model following other testers' leads found it. It is [bug 479](479-commit-outlives-its-own-expiry.md) again, and came with [stamps](../stamps.md).

**How it showed.** A script gave its key the end of an auction as its expiry, found the key alive, and counted a bid. Syncs took 0.1 s. A slow `MGET` showed a write from after that end, and no bid, in 10 of 10 tries.

**Cause.** Only the router knew that the commit was due before the expiry. Its changes therefore relied on nothing, and their stamp came after the other write's.

**Fix.** The times in its Decide end there (`router/src/operation/commit/attempt.rs`). Cells then treat it as any commit that relies on an expiry.

**Cost.** Its keys have no earlier versions in the last 2 s before that expiry.

**Test.** `nor_does_one_lack_a_commit_that_was_due_before_the_expiry`, in `crates/node/tests/cluster/commits/seen_writes.rs`.

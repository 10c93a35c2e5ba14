# 390. A query that finds a key just expired waits for another cell's election

**Fixed.** A model testing [bug 260's fix](260-snapshot-misses-a-commit-before-expiry.md), which caused it, found it.

**How it showed.** An `MGET` had an expired key in one cell, and a key without an expiry in another, whose leader had died. It took about 0.5 s, though no write was in flight.

**Cause.** The query must have every commit from before the expiry. Followers couldn't know that their silent leader held none, unless it had told them so since.

**What we tried first.** An idle leader told them with each heartbeat. That left keys which expired after its last one. We thought that answering sooner must bring bug 260 back.

**Fix.** [Bug 426](426-reads-in-turn-miss-a-commit.md)'s notices tell followers which keys such a commit may write. So for any other key they vouch for 2 s beyond the leader's last word, as far as their own clock has come. A busy leader now gives that word too.

**Test.** `nor_beside_one_that_has_expired_since_its_leader_died`, in `crates/node/tests/cluster/commits/last_moment.rs`. The case `record/expired_key_stops_a_plain_read` has the first part.

**Cost.** That of the notices, and [bug 457](457-notice-waits-for-an-election.md). A query still needs the leader if the followers' clocks haven't reached the expiry.

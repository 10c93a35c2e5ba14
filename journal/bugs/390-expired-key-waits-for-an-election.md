# 390. A query that finds a key just expired waits for another cell's election

**Open.** A model testing [bug 260's fix](260-snapshot-misses-a-commit-before-expiry.md), which caused it, found it.

**How it shows.** An `MGET` has an expired key in one cell, and a key without an expiry in another, whose leader has died. It takes about 0.5 s, though no write is in flight.

**Cause.** The query must have every commit from before the expiry. Followers can't know that their silent leader holds none, unless it has told them so since.

**What we tried.** An idle leader now tells them with each heartbeat. So only keys that expire after its last one are left, or after its last entry if it was busy.
Once a cell has had 32,768 further expiries in that time, any of its absent keys counts too.
Answering sooner would bring bug 260 back, since a leader that is only slow may yet deliver such a commit. We kept the fix, since that is a wrong answer.

**Test.** `nor_beside_one_that_has_expired_since_its_leader_died`, in `crates/node/tests/cluster/commits/expiry.rs`, is expected to fail. The case `record/expired_key_stops_a_plain_read` has the part that is mended.

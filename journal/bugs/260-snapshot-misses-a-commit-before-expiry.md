# 260. A snapshot shows a key as expired, and lacks a transaction that found it alive

**Partly fixed.** A model testing mixes of features found it.

**How it showed.** A buyer's transaction found a hold alive and wrote `paid`. A snapshot then showed the hold's twin as expired, and `paid` as absent: 34 times in 1,136 payments of the last 2 ms.

**Cause.** A deciding share is dated when it is proposed, but readers see nothing of it until it is committed. The same was true of the last of the prepared shares.

**Fix.** A commit that relies on an item with under 4 s to live, and writes a key that outlives that item, prepares all its shares. Its time is taken from the cells' clocks once their keys are locked.
The finder proposed to limit the leader's answers for keys with an unapplied entry. That misses a follower which doesn't have the entry yet, and whose witness is the other follower.

**Test.** `a_query_that_finds_a_key_expired_has_the_commit_that_found_its_twin_alive`, in `crates/node/tests/cluster/commits/expiry.rs`.

The original case sent every payment in the last 2 ms, and none of those is in time any more. It now adapts that lead to what a commit takes. On 0.6, 10 of 67 payments are then missed, and with the fix none of 73.

**What is left.** A deciding entry that is committed over 4 s after its date can still show this. Its client was told `UNKNOWN` by then.
Closing that would take three entries for every such commit on any key with an expiry.
And if the transaction tests only a *twin* of the snapshot's key, in a cell whose clock is behind, it can find that alive for as long as the clocks differ. `nor_does_a_commit_find_the_twin_alive_in_a_slower_cell` is expected to fail.

**Cost.** Such a commit takes three entries in a row, where it took one in one cell and two across cells. A pipeline's commands share a commit, so it counts too. Commands on one key, and plain `SET`s, don't.

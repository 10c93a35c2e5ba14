# 260. A snapshot shows a key as expired, and lacks a transaction that found it alive

**Partly fixed.** A model testing mixes of features found it.

**How it showed.** A buyer's transaction found a hold alive and wrote `paid`. A snapshot then showed the hold's twin as expired, and `paid` as absent: 34 times in 1,136 payments of the last 2 ms.

**Cause.** A deciding share is dated when it is proposed, but readers see nothing of it until it is committed. The same was true of the last of the prepared shares.

**Fix.** No entry relies on an item that expired before [its cell's time](../a-cells-time.md). So a table whose time has passed an expiry has every commit that found that item, or a twin, alive.
A reply now names the latest expiry for which one of its keys is absent, and its table's time. A query asks again for answers whose time is too early, and that cell's leader logs an empty entry to raise it.
A leader with nothing unapplied goes by its clock instead, and tells its followers so.
A copy is used only if the expiry is over a second old.

A snapshot may also be a transaction. So each cell stores the latest time of its commits, and one on several keys that relies on an earlier expiry waits for that.

**Earlier fixes.**

1. A commit that relied on an item with under 4 s to live took locks. A rate limiter with two windows fell from 41,666 requests in 10 s to 878, so that was undone.
2. Each replica noted the first expiry that an unapplied entry relied on. That missed a follower that lacked the entry, an expiry that another unapplied entry set (15 of 16 tries, with right clocks), and a slower cell.
   It also made a lone `GET` wait, if its key's writers touched a short-lived key: a median of 46 ms with syncs of 10 ms. That is 2 ms again.

We then deleted the second, and a model testing that showed two regressions. A snapshot can show an expiry by what others did about it, such as a lock's takeover. So that rule is back, but only between answers of different cells.
And a quiet cell's time stood still, so its reads needed a leader. Hence the leader's clock.

**Tests.** `a_query_that_finds_a_key_expired_has_the_commit_that_found_its_twin_alive` and those after it, in `crates/node/tests/cluster/commits/last_moment.rs`.
The cases are `mixes/snapshot_misses_a_commit_before_expiry` and `record/snapshot_misses_a_commit_on_a_new_expiry`.

**Cost.** A query that finds a key expired takes another round and one sync, if another of its cells has a write under way and none since the expiry. For a second after the expiry it uses no copies.
Each replica remembers the last 32,768 to 65,536 expired keys, in about 2 MB.

## Notes of an expiry

With one cell 0.15 s ahead, a transaction could find a key expired there, and note that in a second cell. A query then showed the note, and lacked a later commit that found the twin alive in a third. A model testing the fix showed that in 12 of 12 tries.

A commit now carries the latest expiry that it has seen to all its cells. For 2 s, each key that it writes counts as that expired key does, for queries, further commits and moves, and gets no copies (`cell/src/state/commits/seen_expiries.rs`).
We had planned to let every reply name its cell's latest commit time. That would have made all queries wait for the slowest clock, even in a cluster without expiries.

The tests are `nor_after_a_query_has_seen_a_note_of_the_expiry` and the next, and the case is `record/note_in_a_third_cell_misses_a_commit`.
It costs up to 4 MB for each replica. For 2 s after an expiry, commits look each key up in memory, and so do reads after a note.

## Cells that are far apart

A note is ignored if the cells are over 2 s apart, which too few clocks may agree to show. Heeding it for longer would keep keys without an expiry from being read together, for as long as the clocks differ.
So the commit waits, and not the reader. Each cell knows [the foremost time](../a-cells-time.md#the-foremost-time) of any other, and no commit on several keys relies on an item that has expired by that. The test is `or_one_from_a_cell_that_is_far_ahead_unnoticed`.

**What is left.** The slower cell must have heard of the faster one's time, so this has [bug 426's remainder](426-reads-in-turn-miss-a-commit.md#what-is-left).
And once the faster cell's clocks are set back, its early expiry counts only for commands that read the absent key itself ([bug 211](211-entry-dated-before-an-expiry.md)), not for those that read a note of it. Every key might be such a note, so all cells would have to refuse transactions on expiring keys until the clocks had caught up. We chose not to, since a key has already been lost by then, and it takes most clocks to be wrong. `or_one_from_before_that_cell_was_set_back` is expected to fail.

**Outside the promises.** What is left breaks [assumption 5](../../docs/promises.md#what-the-promises-assume). That is [no fix](../assumptions.md), so the known issues list it, and its tests stay.

# 260. A snapshot shows a key as expired, and lacks a transaction that found it alive

**Partly fixed.** A model testing mixes of features found it.

**How it showed.** A buyer's transaction found a hold alive and wrote `paid`. A snapshot then showed the hold's twin as expired, and `paid` as absent: 34 times in 1,136 payments of the last 2 ms.

**Cause.** A deciding share is dated when it is proposed, but readers see nothing of it until it is committed. The same was true of the last of the prepared shares.

**Fix.** Every replica that holds a deciding entry notes the first expiry that it relies on. Until it is applied, an answer for one of its keys holds only until that expiry, so a query with a later time asks again.
A commit whose shares are all prepared takes its time from the cells' clocks once their keys are locked.

**The first fix was undone.** A commit that relied on an item with under 4 s to live prepared all its shares, so that every replica knew of it before it took its time. That was complete for confirmed commits.
But locks make commits on one key go one at a time. A model testing the fix showed a rate limiter with two windows falling from 41,666 requests in 10 s to 878, of which 502 failed.

**Test.** `a_query_that_finds_a_key_expired_has_the_commit_that_found_its_twin_alive`, in `crates/node/tests/cluster/commits/expiry.rs`.

The original case sent every payment in the last 2 ms, and none of those is in time any more. It now adapts that lead to what a commit takes. On 0.6, 10 of 67 payments are then missed.

**What is left.** A follower that hasn't yet received the entry can still give the old answer. The entry must then take longer to reach it than another cell takes to commit the expiry.
`so_it_has_at_a_follower_that_lacks_the_entry` is expected to fail.
And if the transaction tests only a *twin* of the snapshot's key, in a cell whose clock is behind, it can find that alive for as long as the clocks differ. `nor_does_a_commit_find_the_twin_alive_in_a_slower_cell` is expected to fail.

**Cost.** In a cell with expiring keys, each replica looks up the keys of a commit on several keys once more, unless it only overwrites.

**A form that needs no wrong clock.** A model testing the second fix showed it in 15 of 16 tries, with syncs of 0.2 s and a life of 150 ms. `reliances::first_expiry` reads the applied table, so it misses an expiry that an unapplied entry sets. No fix has been tried. Its case is `record/snapshot_misses_a_commit_on_a_new_expiry`, which CI leaves out because it needs exact timing.

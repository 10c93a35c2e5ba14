# 426. A read that follows one of an expiry lacks a transaction from before it

**Partly fixed.** A model that recorded clients' requests found it.

**How it showed.** A client read a key until it had expired, and then read `paid` as absent. Yet a transaction found the key's twin alive in another cell, and wrote `paid`. No fault was needed.

**Cause.** As in [bug 260](260-snapshot-misses-a-commit-before-expiry.md), an entry takes effect as of its date, but is seen only once it is applied. That fix compares the answers of one query, and here there are two.

**Fix.** A replica holds a read until it has applied each entry on its keys that relies on an expiry which has passed (`cell/src/reliances.rs`). Bug 260's second fix did that too, and we had wrongly deleted it as needless.

At first a leader's reading threads didn't hold it, as a model testing the fix showed. We had blamed the misses on an overloaded machine.

**Test.** `a_read_that_follows_one_of_the_expiry_has_the_commit_too`, in `crates/node/tests/cluster/commits/last_moment.rs`.

**Cost.** Such a read waits for one write.

## Followers that lack the entry

Two followers still answered if neither had received the entry by the time that the other cell had deleted the twin. A commit on several keys that relies on an expiry within 2 s now first gives them [notice](../a-cells-time.md#notices) of the keys that it writes.
A follower sends readers of such a key to the leader. It does so for all keys once it may lack an entry that is 2 s old, if any commit of its cell has ever relied on an expiry. That rule first went by whether the cell had expiring keys, which missed commits that rely on another cell's.

The tests are `so_it_has_if_neither_follower_has_the_entry_yet` and `or_if_they_have_lacked_it_for_seconds`.

**Cost.** Such a commit takes a second entry, unless each key that it writes has had one in the last 2 s. For 2 s afterwards only the leader answers for those keys, so their reads wait for an election as if the write were still in flight ([bug 457](457-notice-waits-for-an-election.md)).
Each replica remembers up to 65,536 notices, in about 2 MB. A follower takes every key to have one if more than half of that many come in 2 s.

## A faster cell

If the twin's cell was ahead, a transaction that began after both reads could still find the other key alive. It now waits until that has expired in its own cell, which knows [the foremost time](../a-cells-time.md#the-foremost-time).

At first each share judged only its own items. One could then be prepared in time, and another reach its cell after both reads. So the router now judges all shares by each cell's foremost time.

The tests are `a_commit_that_follows_both_reads_finds_the_twin_expired_in_a_slower_cell`, and those before and after it.

**Cost.** A commit on several keys waits if one of them expires between its cell's time and the foremost. So does one across cells that tells a time to live. It fails if that takes longer than its deadline.

A model testing the fix measured that. With one cell 0.6 s ahead, a transaction in another always failed on a lease of 0.5 s that kept being renewed, where it had taken 10 ms. Writes in one pipeline are one commit, so plain ones waited 0.85 s beside such a key, and rate limiters' pipelines took up to 9 s.
After all clocks stepped back beside a dead server of the coordinator, commands on expiring keys stopped for 3.3 s, where it had been under 0.7 s. By its reading, a running server whose clocks stand still for good would keep its foremost time through such a step.

## What is left

The slower cell must have heard of the faster one's time. It hasn't if the two are cut off from each other while clients reach both, or if the coordinator's servers are all silent in a large cluster.
No fix is possible for the first. To each cell the other looks dead, and a dead cell may stop neither the expiry of another's keys nor its transactions. `and_even_if_only_clients_reach_both_cells` is expected to fail.

By reading, a follower could also lack its cell's very first notice for 2 s, while both lack a later entry and elect nobody. Closing that would cost clusters that use no expiry.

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
A follower sends readers of such a key to the leader. In a cell with expiring keys, it does so for all keys once it may lack an entry that is 2 s old.

The tests are `so_it_has_if_neither_follower_has_the_entry_yet` and `or_if_they_have_lacked_it_for_seconds`.

**Cost.** Such a commit takes a second entry, unless each key that it writes has had one in the last 2 s. For 2 s afterwards only the leader answers for those keys, so their reads wait for an election as if the write were still in flight.
Each replica remembers up to 65,536 notices, in about 2 MB. A follower takes every key to have one if more than half of that many come in 2 s.

## A faster cell

If the twin's cell was ahead, a transaction that began after both reads could still find the other key alive. It now waits until that has expired in its own cell, which knows [the foremost time](../a-cells-time.md#the-foremost-time).

The tests are `a_commit_that_follows_both_reads_finds_the_twin_expired_in_a_slower_cell` and the next.

**Cost.** A commit on several keys waits if one of them expires between its cell's time and the foremost. It fails if that takes longer than its deadline.

## What is left

- *The slower cell hasn't heard of the faster one's time,* because the two are cut off from each other while clients reach both. No fix is possible: to each cell the other looks dead, and a dead cell may stop neither the expiry of another's keys nor its transactions. `and_even_if_only_clients_reach_both_cells` is expected to fail.
- *Each share judges only its own items.* With clocks that differ, one share may be prepared just before the foremost time passes its expiry, and another reach its cell after both reads.
- *A cell without expiring keys* relies on notices alone. Both of its followers would have to lack a deciding entry for 2 s, and elect nobody. The stricter rule would have cost clusters that use no expiry.

We know of the last two from reading, and have seen neither.

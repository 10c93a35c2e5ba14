# 426. A read that follows one of an expiry lacks a transaction from before it

**Partly fixed.** A model that recorded clients' requests found it.

**How it showed.** A client read a key until it had expired, and then read `paid` as absent. Yet a transaction found the key's twin alive in another cell, and wrote `paid`. No fault was needed.

**Cause.** As in [bug 260](260-snapshot-misses-a-commit-before-expiry.md), an entry takes effect as of its date, but is seen only once it is applied. That fix compares the answers of one query, and here there are two.

**Fix.** A replica holds a read until it has applied each entry on its keys that relies on an expiry which has passed (`cell/src/reliances.rs`). Bug 260's second fix did that too, and we had wrongly deleted it as needless.

At first a leader's reading threads didn't hold it, as a model testing the fix showed. We had blamed the misses on an overloaded machine.

**Test.** `a_read_that_follows_one_of_the_expiry_has_the_commit_too`, in `crates/node/tests/cluster/commits/expiry.rs`.

**Cost.** Such a read waits for one write.

**What is left.** Two followers still answer if neither has received the entry by the time that the other cell has deleted the twin. `so_it_has_if_neither_follower_has_the_entry_yet` is expected to fail.
And if the twin's cell is ahead, a transaction that begins after both reads can still find the other alive.

Locks near each expiry would close the first gap, but made a rate limiter 47 times slower. We would have the first such commit take locks, and have followers send readers of its keys to the leader for some seconds, so that later ones need none. That hasn't been tried.

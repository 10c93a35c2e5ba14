# 426. A read that follows one of an expiry lacks a transaction from before it

**Fixed while cells differ by at most 50 ms.** Beyond that it is [outside the promises](../assumptions.md). A model that recorded clients' requests found it.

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

## A cell that is a little ahead

It needed no broken link. A server tells of a leap only if that is over 20 ms, and a commit allowed no margin. In virtual time, steps of 12, 15 and 19 ms showed the bug.

The first cure was one line, which had every server assume a lead of at least 50 ms. But a pipeline's writes are one commit, and among a rate limiter's keys some are always in their last 50 ms.
The bug needs a write that rests on *another* key, and commands that only travel together have none. So the router now says whether a commit has such a transaction, and only then do the cells assume that lead (`spans_keys`). A cluster of one cell never does.
A read now waits for an unapplied entry that relies on an expiry within 50 ms, where that was 20 ms.

We ran the three release builds in turn, three times, each on nine new servers. Servers and clients shared four cores of a machine that was busy with builds, so the rates differ by up to half between runs.
Each entry has the three runs' calls a second, and then their p99 in ms.

| case | window | 0.7 | a floor for all | the floor for transactions |
|---|---|---|---|---|
| pipeline, 1 key | 100 ms | 2716, 2680, 1242; 8, 9, 17 | 2895, 1664, 1565; 9, 14, 14 | 2336, 1579, 2005; 10, 14, 13 |
| pipeline, 1 key | 1000 ms | 3102, 2554, 1843; 7, 9, 13 | 2735, 1505, 2155; 8, 15, 11 | 2648, 1751, 1835; 8, 13, 13 |
| pipeline, 20 keys | 100 ms | 184, 164, 132; 134, 177, 142 | 142, 55, 72; 489, 808, 607 | 142, 115, 118; 176, 201, 161 |
| pipeline, 20 keys | 1000 ms | 257, 272, 219; 92, 69, 81 | 294, 149, 165; 383, 800, 599 | 330, 261, 203; 56, 89, 125 |
| script, 1 key | 100 ms | 948, 1054, 834; 23, 24, 25 | 1646, 669, 876; 12, 33, 25 | 1729, 786, 665; 10, 27, 32 |
| script, 1 key | 1000 ms | 1185, 1012, 834; 17, 23, 23 | 1825, 649, 998; 9, 29, 19 | 1818, 802, 989; 10, 24, 20 |
| script, 2 keys | 100 ms | 625, 302, 340; 43, 107, 66 | 266, 137, 182; 168, 277, 234 | 224, 132, 140; 239, 268, 284 |
| script, 2 keys | 1000 ms | 580, 360, 358; 45, 56, 62 | 670, 312, 381; 71, 110, 97 | 520, 249, 321; 87, 122, 102 |

So pipelines are about as in 0.7, though those with the shortest window were 10% to 30% slower in all three runs, which we didn't trace. **Scripts on two keys pay in full:** with windows of 100 ms they lose over half of their rate, and with 1 s up to a third.
Their writes rest on other keys, which is what the promise is about. Showing expiries 50 ms late instead would make every lone key wait at the end of each window. A smaller floor needs a tighter tolerance for a cell's clocks. Neither was built.

A transaction on several keys also can't renew a life of under 50 ms, since it first waits for that to end.

The tests are `a_cell_that_is_only_a_little_ahead_needs_to_tell_nobody`, the four after it, and their two planted bugs. The workload of races in [the simulation](../simulation.md#flushes-and-races) catches both too.

The commands were `taskset -c 0-3 huddle up --servers 9 --port 20100`, and this with `20100` on the same cores:

```python
import random, statistics, sys, threading, time
import redis

COUNT = "local n for _, k in ipairs(KEYS) do n = redis.call('incr', k) " \
    "if n == 1 then redis.call('pexpire', k, ARGV[1]) end end return n"
client = redis.Redis(port=int(sys.argv[1]))
key = lambda: f"{name}:{window}:{int(random.paretovariate(0.5)) % 1000}"
def pipeline(users):
    batch = client.pipeline(transaction=False)
    for it in [key() for _ in range(users)]:
        batch.incr(it).pexpire(it, window, nx=True)
    return min(batch.execute()[::2])
CASES = {
    "pipeline, 1 key": lambda: pipeline(1),
    "pipeline, 20 keys": lambda: pipeline(20),
    "script, 1 key": lambda: client.eval(COUNT, 1, key(), window),
    "script, 2 keys": lambda: client.eval(COUNT, 2, key(), "ip:" + key(), window),
}
def work(call, end, waits):
    while (start := time.time()) < end:
        assert call() >= 1
        waits.append(1000 * (time.time() - start))
for name, call in CASES.items():
    for window in 100, 1000:
        waits, end = [], time.time() + 3
        threads = [threading.Thread(target=work, args=(call, end, waits)) for _ in range(8)]
        [it.start() for it in threads], [it.join() for it in threads]
        print(f"{name}, {window} ms: {len(waits) // 3}/s, p99 {statistics.quantiles(waits, n=100)[98]:.0f} ms")
```

## What is left

Beyond 50 ms, the slower cell must have heard of the faster one's time. It hasn't if the two are cut off from each other while clients reach both, or if the coordinator's servers are all silent in a large cluster.
No fix is possible for the first. To each cell the other looks dead, and a dead cell may stop neither the expiry of another's keys nor its transactions. `and_even_if_only_clients_reach_both_cells` is expected to fail.

By reading, a follower could also lack its cell's very first notice for 2 s, while both lack a later entry and elect nobody. Closing that would cost clusters that use no expiry.

Another model compared locks and limiters with 0.7's, and saw no wrong answer and no failed call. But no transaction or script on two keys found a lock of 40 ms alive, where 77 of 78 had, and `RENAME` and a `DEL` of two keys found none either.
Each waited for the expiry, so a limiter on two keys with such a window took about 60 ms a call, against 13 to 24 ms. Scripts on one key, and locks of 100 ms, worked as before.

# 480. Watches of absent keys evict the real ones

**Fixed** in 0.8, as [the last section](#a-watch-stores-nothing) says. The rest describes 0.7. A model testing the clients found it. Release 0.6 has it too.

**How it showed.** With no fault and no write, a client watched 30,000 absent keys and sent `UNWATCH`. A half-empty cell of 4 MB evicted 1,780 of its 2,000 keys.

**Cause.** A watched key that is absent gets a placeholder for a minute, which can't be evicted. So does one that a script relies on, if that reads the time. Once those had filled the cell, each new watch asked for room as a write does. It is [bug 243](243-misses-empty-the-cache.md) for another kind of placeholder.

**Fix.** Each server counts what watches' placeholders take. Beyond a twelfth of the capacity, the leader of a cell that evicts holds new ones back if they would take it past 85%. That leaves the rest to writes, which then evict only as much as they add. The first draft said 90%, but eviction frees a little more than it must, and watches would have taken that after each write.

That counted only placeholders that had been applied. A model testing it lost 1,787 of 2,000 keys to one `WATCH` of 30,000, and 48 to 200 clients at once. So the leader now also looks at the two places where a commit asks for eviction, and both cases lose none:

- A watch of one share waits if it would pass the watches' share and not fit, counting the entries that aren't applied yet.
- A watch of several shares asks for room as a pool (`committing/reserving.rs`). Beyond the watches' share, counting all prepared watches, it gets only free room. It gets `FULL` if it is too large by itself, and otherwise tries again.

All these checks come before the log, so nothing that is stored changes.

| option | why it lost |
|---|---|
| A share of a twentieth | It was built first. A model testing it stopped others' rate limiters for a minute with 1,800 watches, for which a full cache of 4 MB still had room. |
| Hold each share of a large watch back once those in flight fill the cell | The earlier ones would keep their locks and all the free room until the deadline. |
| Let a watch into the log, and evict nothing if it doesn't fit | That entry also lowers the cell's stored limit to 98%, which evicts, and old entries must do what they did. |
| Limit the size of a `WATCH` at the gateway | It doesn't know a cell's free room, and many small ones do the same. |
| A watch never asks for room | Watches would still take whatever room is made for a write, and each write would evict anew. |
| Tell placeholders by what isn't a key | Pointers count there too, so a well gathered cache would hold watches back for good. |
| Delete the placeholder at `UNWATCH` | It costs a second write, fails others' watches of that key, and misses clients that hang up. |
| Watch without a placeholder, by the cell's last delete | A cache deletes all the time, so such transactions would never run. |

**Tests.** In the node's `needless_eviction::`, `watches_of_absent_keys_evict_nothing_and_wait_only_for_each_other`, `a_write_among_them_evicts_only_for_itself`, `one_large_watch_evicts_nothing`, `watches_that_come_together_evict_nothing` and `a_large_watch_gets_the_room_that_is_free`. On real processes, `watches_empty_the_cache.py` and `one_large_watch_empties_the_cache.py` in `checks/finds/caches`.

**Cost.** During such a flood, a `WATCH` of a new absent key gets `UNAVAILABLE` at its deadline, for up to a minute. So does any client's script that reads the time and a new key, since the cell can't know that a write will follow. In a full cache of 4 MB that begins between 2,550 and 2,700 watches of long keys, with or without the later checks.
A `WATCH` or such a script that is too large for both the share and the free room is refused. Each change of a record tests one more flag, and the leader of a cell that evicts looks up each watched key once more.
Placeholders still count toward the capacity, so without a policy they can make a cell full for a minute.

**What was left.** Within their share, watches still ask for room as writes do, so they can evict about a twelfth of a cell that something else has filled to the brim. A server that has just started doesn't count the placeholders that it found, so a flood gets that share anew. Counting them takes a scan at the start, or a stored total, and neither was tried.

## A watch stores nothing

The last option above lost only because it had one date for a whole cell. Each replica already dates each absent key's last delete, for snapshots. So an absent key's version is now an entry at which it was absent, and the leader
looks for a later date (`crates/state/src/watches.rs`). Replicas remember different things, so its verdict goes into the entry. Entries of format 9 have none, and still store their placeholders. All the limits above are deleted.

A first trial had the leader replace the version by "must be absent now", and refuse a share while any unapplied entry named its key. By reading, that had five faults.

| fault | what was built instead |
|---|---|
| A share that is weighed again, or lacks notice, is proposed again from its entry. It would have lost its version, and missed a change. | The entry keeps the version, beside the verdict. |
| Transactions that all watch one absent flag would refuse each other. | An entry that only looks at a key doesn't count. |
| A stream of commands on the key that change nothing would keep the transaction out. | It waits with a turn on that key. |
| A commit that makes and deletes a key would need room for a tombstone. | It only leaves a date, once it has taken effect. |
| After a restart every watch would fail. | The table stores the last entry that left such a date, which costs one small write in each entry that deletes. |

We also weighed a stored table of dates by hash, which every replica could judge alike. It would have cost a write to a random page for each delete, and given false conflicts.

Two watches of an absent key now give different versions, which a restore compares when a write is in doubt. We first had it send the write again with the old version, and give up only after a conflict.
But it then gave up whenever the key's slot had got another home, since a cell's deletes don't go along (`a_move_beside_a_write_in_doubt_neither_hides_its_loss_nor_repeats_it`). So the watches of restores and imports still ask for placeholders (`Commit::keeps_places`).
Those tools first make sure of the room (bug 416), and mostly replace each placeholder at once.

**Tests.** `watches_evict_nothing_after_a_restart` and its neighbours in the node's `needless_eviction::`, and `commits::watches::`, which catches the two new planted bugs. The seeded simulation catches `WatchMissesAbsentKey` in 3 of 60 seeds, and `ForgetPassingKey` in 18 of 500. It caught `JudgeWatchEarly` in none of 560, until it got [a workload](../simulation.md#flushes-and-races) that counts each key that comes and goes.

**Cost.** `EXEC` may give nil though an absent key hasn't changed: if its cell has since deleted or staged over 32,768 items, has taken slots, or has deleted any and restarted, or if the key has got or lost a placeholder. A minute's wait no longer causes that.

**Checked** by another model. On real processes, none of 1,100 watches missed a key that came and went, beside expiries, moves, flushes, growth and faults. Deletes of other keys aborted none.
But a key that has just been deleted away from its home goes back there, and that aborted 14 of 79 transactions which watched it for 50 ms, against none of 81 in 0.7.

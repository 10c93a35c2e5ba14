# 480. Watches of absent keys evict the real ones

**Partly fixed.** A model testing the clients found it. Release 0.6 has it too.

**How it showed.** With no fault and no write, a client watched 30,000 absent keys and sent `UNWATCH`. A half-empty cell of 4 MB evicted 1,780 of its 2,000 keys.

**Cause.** A watched key that is absent gets a placeholder for a minute, which can't be evicted. So does one that a script relies on, if that reads the time. Once those had filled the cell, each new watch asked for room as a write does. It is [bug 243](243-misses-empty-the-cache.md) for another kind of placeholder.

**Fix.** Each server counts what watches' placeholders take. Beyond a twelfth of the capacity, the leader of a cell that evicts holds new ones back if they would take it past 85% (`crates/cell/src/state/watches.rs`). That leaves the rest to writes, which then evict only as much as they add. The first draft said 90%, but eviction frees a little more than it must, and watches would have taken that after each write. The check comes before the log, so nothing that is stored changes.

| option | why it lost |
|---|---|
| A share of a twentieth | It was built first. A model testing it stopped others' rate limiters for a minute with 1,800 watches, for which a full cache of 4 MB still had room. |
| A watch never asks for room | Watches would still take whatever room is made for a write, and each write would evict anew. |
| Tell placeholders by what isn't a key | Pointers count there too, so a well gathered cache would hold watches back for good. |
| Delete the placeholder at `UNWATCH` | It costs a second write, fails others' watches of that key, and misses clients that hang up. |
| Watch without a placeholder, by the cell's last delete | A cache deletes all the time, so such transactions would never run. |

**Tests.** In the node's `needless_eviction::`, `watches_of_absent_keys_evict_nothing_and_wait_only_for_each_other` and `a_write_among_them_evicts_only_for_itself`.

**Cost.** During such a flood, a `WATCH` of a new absent key gets `UNAVAILABLE` at its deadline, for up to a minute. So does any client's script that reads the time and a new key, since the cell can't know that a write will follow. Each change of a record tests one more flag.
Placeholders still count toward the capacity, so without a policy they can make a cell full for a minute.

**What is left.** The leader counts only the placeholders that have been applied. So one `WATCH` that is larger than the free room still evicts as a write of its size does: a model testing the fix lost 1,787 of 2,000 keys to one of 30,000. Likewise, 200 clients at once evicted 48 keys, and a server that has just started doesn't count the placeholders that it found.
Counting a share's own bytes isn't enough, since a large watch comes as many shares side by side, and then reserves its room as a pool. That wasn't tried. `one_large_watch_evicts_nothing` is expected to fail.

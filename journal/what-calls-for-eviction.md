# What calls for eviction

## The problem

Five bugs (240 to 244) evicted keys for which there was room. Each time a guess had decided: a write's estimated growth, a reservation, a placeholder, or an even share of `maxmemory`. Bug 253 was the same guess being too low.
The options below lost on paper. None was built or timed.

## `maxmemory`

| option | why it lost |
|---|---|
| Share it by the slots that a cell is home to, and admit moves only within that share. | Items follow their slots late, so growing would still evict. So would one large `{tag}`. |
| Add up the cells' latest reports. | They are of different instants. A key that moves between two reports counts twice. So does an excess that a cell has evicted but not yet reported. |
| Subtract what has lately arrived by moves. | A client that deletes in one cell and writes in another is still counted twice. |
| **Count in rounds, where each cell gives the least that it held since its last answer.** | Chosen. |

Every such span contains the start of the round, so the sum is at most what the cluster held at that instant. No clock is trusted. A new leader or a silent cell counts as empty, so a fault only delays eviction. The excess is shared in proportion to what each cell may evict.

The price is a lag of two or three rounds of 0.5 s, and no eviction for `maxmemory` without a coordinator. That setting never refuses a write, and a cell still evicts by itself before it is full.

## The capacity

| option | why it lost |
|---|---|
| Evict only for a write that has found no room. | Every cache would sit at 99%, and its writes would keep waiting. |
| Admit moves only up to 90%. | A cache is always at 90%, so nothing would gather, and no cell could be drained. |
| **Raise the cell's limit by whatever isn't a write, and lower it again when that leaves.** | Chosen. |

A write that doesn't fit is refused as busy, in the replicated state, if evicting other keys would make it fit. The cell knows that exactly, since it counts its keys' bytes by database and by whether they expire.

The first draft left every reservation out of what a write lacks. A large commit is cut into several shares even within one cell, and its second share would then have waited for the first for ever.

## What the first version got wrong

Two models tried to break it on real processes.

| what they saw | the wrong guess | now |
|---|---|---|
| With 32 clients' `MSET`s of 800 KB in two full cells of 20 MB, 47% to 91% failed. None had before. | That no estimate was needed at all, and that reservations always pass. Writes that didn't fit were logged again and again, and commits took each other's room. | A write's size may make it wait for eviction that is under way, but never causes any. Once reservations have really kept a write out, they count for a second. None of 345 failed. |
| Passing `maxmemory` by 2 KB evicted a value of 1 MB in each of five cells. | That rounding each cell's part up was harmless. | One cell in each round may round up. |
| An `MSET` that could never fit evicted 89% of the sessions. | That a share's lack was its commit's. | The leader adds up what an attempt's shares lack, and evicts only when the router tries again. That isn't enough. |
| A lone `MSET` of 24 MB to a full cell of 64 MiB failed 7 times of 8. | The same. Each try made room for one more share, and logged all the others again. | Its later attempts wait before their first share. Four of four succeeded, in 1.3 to 1.7 s. |
| Lowering `maxmemory` evicted all 1,000 hot keys. | That forgetting all state between two policies cost nothing. The record of reads went too. | It lasts while the log has any policy. |

Commits of several shares still evicted in vain after that. [Pools](pools.md) have replaced the first row's rule on reservations, and the third and fourth rows.

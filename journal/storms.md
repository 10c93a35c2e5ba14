# Reads in a storm

**The problem.** When every cell aims its items at one, that cell's capacity and inbound rate held,
but its read p99 rose 3.6 to 5.2 times. The aim is 2. We blamed offers, which carried their values
even when they were refused. That was the smaller part.

    taskset -c 20-25 scripts/moves.py storm --servers 48 --items 150000 --rate 2250 \
        --target-cores 26-29 --reader-cores 30-31      # --inbound-rate 1500000; --by ledgers

Values are 2 KB, and each of the target's servers answers 750 queries a second. With `--by ledgers`,
real placement makes the storm: rent builds up while moves are paused, and then they resume.

All of this ran on one machine, whose other cores and one disk were busy with other work. The p99
*before* a storm varied from 0.7 to 3.8 ms, so trust only large differences.

## What reads waited for

We timed each turn of the event loop with a temporary patch, and laid `perf`'s samples over the long ones.

- **Applying a move.** One of 256 KB took milliseconds, and entries that had lingered were applied together.
- **Sending what had lingered,** all at once.
- **Freeing old changes** after a checkpoint.
- **Operators' look-ups.** An order first reads where its keys are. Many that end together start
  again together, and one connection could keep the thread for 64 requests.
- **Reading itself** gets dearer, from about 0.19 to 0.27 ms a query. The target's table grows tenfold,
  and is rewritten four times a second. We changed nothing here.

## The options

One run each at 16 MiB/s, unless there are several figures. Each row adds to the last that was kept.
The variants between `f29ec60` and `63d4450` were never committed.

| option | data | p99 before, while filling, ms | |
|---|---|---|---|
| ask before sending values (`f29ec60`) | disk | 0.8, 6.8 | kept, though alone it gains little |
| | memory | 0.7, 8.3 | |
| moves of 16 items, 16 applied a turn, fewer look-ups | memory | 0.8, 4.6; 1.4, 2.5 | kept |
| one request a turn for each connection | memory | 0.8, 1.8 | kept, as turns of 100 µs |
| | disk | 1.0, 2.2; took in 70% of the rate | |
| no lingering beyond 64 KB | disk | 1.3, 1.9; took in 94% | kept |
| moves of 8 items | disk | 0.8, 2.8 | no better |
| no fast bins in `malloc` | disk | 1.4, 2.1 | no clear gain |

**Asking.** A source sends a target its share of the inbound rate uninvited, and at most 16 KB in
100 ms. So the ledger's usual one or two items keep their single round trip. For more it sends `Ask`,
and the target sends `Invite`s one by one, at its rate. A full target declines the `Ask`; before, it
wrote the values to three logs first. Neither message touches the log or promises anything, so the
model is unchanged: to it they are a late offer. The fault simulation runs both.

We had planned refusals that say how long to stay away. Ledgers and homing already back off, so
orders now do too, for a fixed 0.5 s. Our first queue could [stall for ever](bugs.md).

**Freeing on the table's thread** only moved the wait. We tried it together with having that thread
touch each rewritten leaf, to take the page faults. Reads that took over 1 ms went from 8 and 5 to 61
and 250, probably in the allocator, so both were dropped. The event loop now frees 64 changes at a
time. We didn't measure that alone.

**16 items a move** cost a tenth of the rate for small values: 32,600 and 40,200 items a second,
against 36,300 and 45,900. So a move ends at 32 KB or 128 items.

## The result

On disk, alternating. "Old" is `1f52598`. "New" is `63d4450` or `90bb44b`, which cut values of 2 KB
alike, and which also hold other work. Each run gives its p99 before, while filling and when full, in ms.

| storm | old | new | new, while filling |
|---|---|---|---|
| orders, 16 MiB/s | 2.9, 7.6, 5.3 | 1.1, 1.2, 2.0 | 1.0x |
| | 3.8, 7.5, 2,703 | 0.9, 2.1, 1.3 | **2.5x** |
| | 1.2, 9.4, 2.1 | 0.9, 2.0, **186** | **2.4x** |
| orders, 1.5 MB/s | 1.4, 1.2, 1.4 | 1.1, 0.9, 0.9 | 0.8x |
| | 1.6, 1.3, 3.1 | 1.2, 1.5, 1.4 | 1.3x |
| | 1.3, 1.1, 1.0 | 0.9, 0.9, 0.9 | 1.0x |
| ledgers, 16 MiB/s, filling only | 1.1, 9.9 | 1.1, 1.3 | 1.2x |
| | 0.7, 8.8 | | |

No run passed the capacity, or 104.1% of the rate over 2 s, and no read failed or was wrong.

- **The aim is missed at the default rate in two runs of three.** The p99 fell about fourfold.
- We didn't find the cause of the 186 and the 2,703 ms. In both runs the filling had fallen behind,
  and was still going on. We suspect the shared disk.
- At the low rate the old program was nearly as good here, so this doesn't show that its 3.6x on
  one-core machines is cured. Those runs were not repeated.
- Two more runs with ledgers shared their cores with another cluster: 7.2, 325 and 13, 219 ms.

Other moves are about as fast as they were, with `90bb44b`:

| | old | new |
|---|---|---|
| `scripts/moves.py rate --value-bytes 16 --servers 30 --seconds 10`, in memory: items a second | 42,500; 45,600 | 43,700; 42,400 |
| CPU for each, µs | 164; 147 | 168; 166 |
| the first 20 s of `tallow` on 48 servers: fan-out | 2.91; 3.09 | 2.86; 3.12 |
| its p99, gathering included, ms | 8.2; 5.2 | 10.1; 9.4 |

    huddle up --servers 48 --dir cluster --move-budget 1000000
    huddle bench builtin:tallow,scale=0.1,hours=1 --gateway 127.0.0.1:6379 --direct --copies 0 \
        --clients 4 --load read --rate 2000 --warmup 0 --seconds 20

That last p99 was worse in both runs, and we don't know why.

## The release, on a quiet machine

We measured `9d25702` again with nothing else running, and with the sources on 20 cores instead of 6.
It was **worse than the table above**: 2.8 to 3.9 ms while filling, which is 4.3 to 5.4 times the p99
before. With ledgers it was 1.1 to 2.3 times. [The log of large clusters](runs/0.3-scale.md#moves) has each run.

A quiet machine has a lower p99 to begin with, but that isn't all of it. We guess that operators with more
cores send their look-ups in sharper bursts, since ledgers, which make none, fill as fast and hurt less.
We didn't check that, nor run the old program this way. So the aim is missed, after three attempts:
pacing orders, asking first, and smaller slices of work.

## Mistakes in measuring

- With three servers on four shared cores, the kernel often ran one behind another for milliseconds.
  The script now gives each event loop a core.
- Our first storm from ledgers reached 7% of the rate. Routers don't make a busy cell the anchor
  unless it holds most of the query.

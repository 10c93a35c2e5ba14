# Why did the loudest sets stay scattered?

*[Since removed](README.md#what-was-removed), and last in `49d9341`: `move_cost.py`.*

## The problem

With [rounds](cheap-moves.md), the live fan-out of `bazaar` was a quarter higher than 0.2's. We had put that down to waiting.
Then we logged every query's fan-out and every step of every move, and grouped them by set. A set that was read 100 times
a second fell to a fan-out of 10 in half a second, stayed there for one second, and only then gathered. A set that was read
2,000 times a second never gathered at all. There were two causes.

**One write held back a whole cell.** A move fails if its item is written between the Offer and the Release. The ledger took
that as a refusal, and offered that target nothing for a second. Only 1.5% of offered items were written meanwhile. But writes
follow reads, so in the loudest set it was a quarter, and nearly every source was always waiting. Rounds made this worse by
making moves longer. `simulate` hid it, since at its 300 queries a second few moves meet a write.

**Members change.** `bazaar` replaces one member in 20 reads, so that set gains 100 members a second. If each takes 130 ms
to arrive, 13 are always elsewhere. The rule for ending a round should have seen this. But an item is offered after two or
three reads, which showed 18 to 100 reads a second where there were 2,000.

## What was chosen

- A conflict delays only its own item: not at all the first time, and then from 100 ms up to 3 s (`00430a8`).
- The source prices its Release by the item's latest rate. A round's price is 5 visits, not 32. A leader plans every 10 ms,
  not 50, unless reads are queuing or an operator's moves wait (`af1005f`).

The steps of a move, and what each is conditional on, are unchanged.

## The options, counted

These are real nodes in virtual time, so the counts don't depend on the machine. Each row is `00430a8` with those constants changed.

    huddle workload bazaar --hours 1 > bazaar.trace
    TRACE=$PWD/bazaar.trace SERVERS=198 RATE=4000 cargo run --release -p huddle-node --example replay

| for each query; 0.69 to 0.70 moves in every row | fan-out | log entries | messages |
|---|---|---|---|
| before | 10.13 | 0.336 | 4.95 |
| a conflict delays only its item, as in all rows below | 8.92 | 0.338 | 4.98 |
| a price of 12 | 8.36 | 0.351 | 5.13 |
| 12, and the latest rate | 8.25 | 0.353 | 5.15 |
| 5, and the latest rate | 7.66 | 0.373 | 5.39 |
| 5, and plans every 10 ms | 7.81 | 0.362 | 5.25 |
| **5, the latest rate, and 10 ms** (kept) | **7.36** | 0.368 | 5.33 |
| the same with plans every 1 ms | 7.37 | 0.367 | 5.30 |
| the same, sharing a write's sync every 15 ms, not 50 | 7.32 | 0.401 | 5.23 |
| the same at a price of 2 | 6.95 | 0.400 | 5.65 |
| hardly any waiting | 6.06 | 0.964 | 9.99 |

The cluster's own model puts an entry at about a dozen visits. Going from a price of 12 to 5 saved 30 visits for each entry more,
and going on to 2 saved 13, so we stopped at 5.

| before, and as kept | fan-out | moves a query | entries |
|---|---|---|---|
| `bazaar`, 48 servers, 6,000 queries a second | 7.17, 5.17 | 0.34, 0.35 | 0.247, 0.266 |
| `tallow`, 198 servers | 1.83, 1.75 | 0.27, 0.20 | 0.192, 0.192 |
| `drift`, 198 servers | 1.57, 1.45 | 0.31, 0.20 | 0.071, 0.068 |

`simulate` gives the same fan-out as before, within 0.1, on `bazaar` and `tallow` at budgets of 3,000 and 750.

## Live

399 servers shared 32 cores and one disk, and nothing else ran. Each run had a new cluster, and the commits alternated.
`3d426d3` also has the other changes of that hour. No request failed, and no answer was wrong.

    huddle up --servers 399 --dir data --port 7000 --move-budget 2000000
    huddle bench builtin:bazaar,hours=1 --gateway 127.0.0.1:7000 --direct --load read --queries 400000 \
        --warmup 12 --seconds 4 --find-peak

| | closed loop | its fan-out | its p99 of writes, ms | peak at a p99 of 10 ms |
|---|---|---|---|---|
| `2557c3d` | 6,859; 6,789; 7,262 | 21.6; 21.7; 21.4 | 31; 33; 36 | 4,228; 4,320; 4,622 |
| `3d426d3` | 8,646; 8,308; 8,959 | 12.3; 13.1; 11.9 | 38; 37; 35 | 4,842; 4,960; 4,559 |
| ratio | 1.26; 1.22; 1.23 | | | 1.15; 1.15; **0.99** |

A faster closed loop is at a later part of the trace. One run each of 12 s, on `hours=2` with `--queries 300000`, parts the changes:

| | queries a second | fan-out | p99 of reads; of writes, ms | the disk: MB and writes a second |
|---|---|---|---|---|
| hash placement | 4,010 | 59.3 | 33; 36 | 68; 7,500 |
| before | 7,790 | 14.7 | 22; 36 | 151; 18,500 |
| the first change alone, on a busy host | 7,320 | 13.3 | 23; 36 | 146; 17,300 |
| both | 9,030 | 11.7 | 20; 33 | 178; 25,400 |
| both, and zeros ahead of the log; twice | 9,450; 9,620 | 11.8 | 19; 31 | 220; 26,000 |

**The peak gains less, because new sets set it.** All six searches had a rate fail at query 177,500. There, one new set
takes 61% of the traffic for a quarter of a second. Until it has gathered, queries cost what they do with hashing, and a queue
builds. In virtual time it gathers in 70 ms. We didn't measure how long it takes on a saturated machine.

**At 48 servers there was no gain.** With `scripts/move_cost.py` at 12,000 queries a second, a query cost the servers 1,195 and 1,155 µs
before, and 1,172 and 1,188 after. The fan-out fell from 13.0 and 13.6 to 12.4 and 11.7, and the extra rounds used the saving up.

## Zeros ahead of the log: not kept

The first write to an allocated block changes metadata, which its sync must write too. `421f596` writes 128 KB of zeros ahead.
In a loop that only writes and syncs, that took a third off the CPU. In the cluster it took a tenth off the log's threads, which is
under 1% of the whole, and wrote a sixth more bytes for each query. The rest of the gain above is within the noise between runs.
The median write went from 6.6 to 5.8 ms. It may do more on a file system with a journal, which ours lacks.

## Three figures that we had not explained

**The CPU for each moved item is still not a third of 0.2's.** Shorter rounds raise it: the cluster's own estimate at 48 servers
went from 550 to 710 µs. We chose that, since waiting costs visits, which this figure leaves out.

We found no sign that later work had made moves dearer than in `f7dc5fd`. In profiles on a busy machine, applying and planning took
90 µs an item then, and 79 and 91 in two later builds. The rest is wake-ups, messages and syncs. `move_cost.py` gets its figure by subtraction,
and the rise from 0.49 to 0.63 is a few percent of the totals that it subtracts. One commit gave 503 and 349 µs in two runs, and the other 432 and 580.
It also put a visit at 22 to 34 µs, where the cluster measured 45 to 49, and what it doesn't charge to visits it charges to moves.
So judge a change by the CPU for a whole query.

**Writes with a p99 of 50 to 318 ms did not happen again** in eleven closed loops, which loaded fewer items. They had 31 to 38 ms, and hashing 36.
A write never waits for a move, except in a drain. But the shared disk takes over twice as many bytes and writes as with hashing,
so we suspect a disk that was slower that day. That is a guess. We didn't run separate machines again.

**Reads beside scattered moves wait for a core.** In `scripts/moves.py beside --servers 399 --value-bytes 16` at `3d426d3`, the p99 rose from
1.9, 1.7 and 1.8 ms to 4.2, 4.0 and 3.2. That is 1.8 to 2.3 times, and the aim was 1.25. The machine's CPU for a query rose from 600 to 865 µs,
counting the script and the gateway that give the orders. So the cores went from 55% to 79% busy, at which a simple queue is 2.1 times
as slow. No rule of giving way can help while the moves must be made at that rate, on the same cores. An item would have to cost about 600 µs, not 1,600.

# Rivals, and workloads written to hurt

*[Since removed](README.md#what-was-removed), and last in `49d9341`: the rival `groups`.*

**The problem.** The reference workloads are kind, and we had tuned the policy on them. Beating hashing
there says little. We needed traffic that we hadn't tuned on, and rivals that could win.
[journal/runs/placement.md](runs/placement.md) has the final figures; this is how we got to them.

`SMALL` stands for `huddle simulate builtin:NAME,scale=0.2 --servers 78 --rate 60 --move-budget 600
--read-limit 200 --evidence-bytes 16384`, where hashing touches about 24 servers.

## What the hard workloads found

Seventeen workloads, on the policy of `cad2368`, which did well on all the kind ones:

| workload | what happened | since |
|---|---|---|
| `storm`, `giant` and `skewed`, `SMALL` with no read limit | 96% of the budget for ever, and one item moved 30 to 48 times. `storm` touched 5.2, against 1.5 *with* a limit. | fixed |
| `huge`, `SMALL` | never gathered: 5.96, as hashing | fixed |
| `drift` on 9 servers | never gathered: 2.86 of 3 | fixed |
| `long-tail` with 1 MB of evidence | 277 s to replay, not 5: the ledger looked over every bid each time | fixed |
| `storm` at full size | the busiest server served 889 items a second, with a limit of 200 | fixed |
| `giant` at full size | never gathered: 70.4 | 5.6 |
| `steady`, `SMALL` with no slack | 22.9: no cell had room to begin a swap | in part: 2.6, at scale 0.3 |

The first was the worst, since no read limit is the default. Every reference run has a limit, and the
limit had been hiding it.

One alarm was false. The first `fleeting` killed a set when its *mean* item had wasted 4.5 visits, and
Huddle spent 68% of its budget on it. But items that were alone on a cell had wasted 17, and those
moves did pay. A set now dies after six reads.

## Evidence for each item, or for each group

`groups` is the design that we didn't choose. A cell keeps a record for each group that it wants, not
for each item that it holds, and pulls in a whole query's items at once. We expected it to win where
evidence is scarce, and at first it did; Huddle has since caught up on `long-tail` and `storm`. Both at `ba92a53`, `SMALL`:

| | Huddle | `groups` |
|---|---|---|
| `drift` | 1.09 | 1.17 |
| `tallow` | 2.21 | 3.29 |
| `tallow`, 2,000 copies | 1.42 | 1.55 |
| `tallow`, 2,000 copies, a quarter of the budget | 7.9 | 13.6 |
| `ego-facebook`, `online-retail` | 2.98, 7.48 | 5.29, 14.7 |
| `overlap` | 3.45 | 10.7 |
| `long-tail` | 14.2 | **12.8** |
| `chain` | 1.61 | **1.39** |
| `storm` | 1.48 | **1.00** |

It needs every query to belong to one group, and real traffic doesn't. An item that two groups want
has no vote, and goes back and forth. Live, it would also need every key of a query sent to one cell.
We kept evidence for each item.

We tried to stop the ping-pong by resting an item for 2 s after a move, doubled each time. The most
moves of one item on `tallow` fell from 206 to 12, but fan-out rose to 3.68, and on the real traces to
7.5 and 16.0, so the rival runs without it. With the rest, thresholds of 0.5, 1 and 2 visits gave 1.15,
1.17 and 1.23 on `drift`, and 3.54, 3.68 and 3.48 on `tallow`. We kept 1. The rest was never committed.

## Making the others fair

**The period.** We began at five minutes, which made offline partitioning look poor.

| `--policy periodic --period-seconds`, at `ba92a53` | 30 | **60** | 120 | 300 |
|---|---|---|---|---|
| `tallow`, `SMALL` | 2.91 | **2.46** | 2.63 | 3.29 |
| `ego-facebook` | 3.50 | **3.28** | 3.59 | 8.98 |

At one minute it is the strongest rival, and matches Huddle when the budget is short. It is our own
local search, not a multilevel partitioner, so Mt-KaHyPar stands beside it on the real traces.

**The read limit.** At first rivals only refused to gather onto a busy cell. At full size nearly all
of their runs then passed the limit, and Huddle would have won by default. They now shed load too,
which cost them next to nothing: on `tallow`, `ski-rental` went from 4.45 to 4.52.

**Random triples** lose to fixed cells on small clusters (26.8 against about 24, `SMALL`), since a
query can touch only 26 cells but 78 servers. At 399 servers they win, 57 against 70.

## The simulator's speed

With copies, `tallow` ran at 44,000 queries a second. A profile put 10% in binary searches for items,
but replacing those gained nothing that we could measure on a busy machine. Huge pages gained 10%, and
we left them out. The rest is spread over cache misses in the hint table and the ledgers, which are
production code, and ranking bids. We left it there, short of the goal on the slowest workloads.

# 120 separate machines, beside Redis behind twemproxy

**This is a log of 2027-01-05, and its figures are 0.4's,** from before reads were made safe against frozen clocks. [BENCHMARKS.md](../../BENCHMARKS.md) has the present ones.

We compare Huddle with Redis behind twemproxy as a user would meet them: on 120 separate machines, through gateways, with default options,
and with queries that are sent on schedule, whether or not earlier ones have been answered. [Concepts](../../docs/concepts.md) defines the words.

![The p99 against the offered rate, for Huddle and for Redis behind twemproxy, on three kinds of traffic](peak.png)

A line is the median of three runs (two for hash placement), and its band is their range. The *p99* is the time within which 99% of reads were answered, and the *p50* half of them.
A *set* is a group of keys that are read together, not Redis's type. A *loud* set takes a large share of all queries.

**No system had a p99 within 20 ms on these machines,** even at its lowest rate. So compare the lines, and don't take their height for your own machines'.

- **Where sets last, with some drift (`tallow`), Huddle wins.** It kept a p99 of 100 ms up to 15,000 queries a second, Redis up to 4,500, and 0.3 up to 6,000.
  At about 15,000 its p50 was 5 ms, and Redis's about 75. From 9,000 to 21,000 a query visited 2.5 to 3.1 servers. Reads began to fail at 27,000.
- **Where sets turn loud (`flash`), it wins too:** 20,000 a second within 100 ms, against Redis's 7,500. At 28,000 its p50 was 4 ms, and a query visited 2 servers.
- **Where sets overlap and soon end (`bazaar`), it loses.** Its p99 was never better than Redis's, and from 10,000 a second it was at least four times as long.
  It held 100 ms to a lower rate than hash placement did. At 16,500 it refused 4% of the reads, while Redis and 0.3 answered all. Only its p50 gains, up to 10,000 a second: 7 ms against 38, at 7,500.
- **It starts worse than hashing.** In the first 5 s a query of `tallow` visited 20 servers, and the p99 was 69 ms against about 50.

[The limits](../../docs/limits.md) has the other traffic on which Huddle gains nothing, and what it does under overload and faults.

## The rate that each held

This is the offered rate of the last step before a run first passed the limit: the median run, and the range. Steps are 3,000 to 8,000 apart,
so a small difference means nothing. Zero means that the first step passed the limit.

| thousands a second |  | p50 within 10 ms | p99 within 50 ms | p99 within 100 ms |
|---|---|---|---|---|
| `tallow` | Huddle 0.4 | 21.0 (15.0 to 21.0) | 0.0 (0.0 to 0.0) | 15.0 (9.0 to 15.0) |
| `tallow` | Redis behind twemproxy | 1.5 (0.0 to 1.5) | 1.5 (0.0 to 1.5) | 4.5 (4.5 to 4.5) |
| `tallow` | Huddle 0.3 | 6.0 (6.0 to 6.0) | 2.0 (0.0 to 2.0) | 6.0 (2.0 to 6.0) |
| `tallow` | 0.4 with hash placement | 4.5 (4.5 to 4.5) | 2.2 (0.0 to 4.5) | 4.5 (4.5 to 4.5) |
| `flash` | Huddle 0.4 | 28.0 (28.0 to 36.0) | 4.0 (0.0 to 12.0) | 20.0 (12.0 to 28.0) |
| `flash` | Redis behind twemproxy | 1.5 (1.5 to 1.5) | 1.5 (1.5 to 1.5) | 7.5 (4.5 to 10.5) |
| `flash` | Huddle 0.3 | 12.5 (12.5 to 17.5) | 2.5 (0.0 to 2.5) | 12.5 (0.0 to 12.5) |
| `flash` | 0.4 with hash placement | 12.0 (10.5 to 13.5) | 6.0 (4.5 to 7.5) | 10.5 (7.5 to 13.5) |
| `bazaar` | Huddle 0.4 | 7.5 (4.5 to 7.5) | 1.5 (1.5 to 1.5) | 1.5 (1.5 to 4.5) |
| `bazaar` | Redis behind twemproxy | 1.5 (1.5 to 1.5) | 1.5 (1.5 to 1.5) | 7.5 (7.5 to 7.5) |
| `bazaar` | Huddle 0.3 | 4.5 (4.5 to 4.5) | 1.5 (0.0 to 1.5) | 1.5 (1.5 to 4.5) |
| `bazaar` | 0.4 with hash placement | 4.5 (4.5 to 4.5) | 4.5 (4.5 to 4.5) | 4.5 (4.5 to 4.5) |

No answer was wrong. Reads failed in seven of 0.4's nine runs (0.3 to 1.7% of the run's reads), and in four of hash placement's six (0.6 to 2.4%). None failed in Redis's or 0.3's,
but on `tallow` and `flash` those were offered less.

## Five minutes, with faults

In one run of `d998f6b`, 120 three-core servers held **90,000 queries, 9,000 writes and 13,800 moves a second** (half of the moves by order) of `tallow`, on 10 million items of 512 bytes. A query visited 2.7 servers, and no answer was wrong.
Between the events, the p50 was about 4 ms, but the p99 was **23 to 131 ms.** The aim was 20 on these noisy machines, and is 10 on good ones. It was 395 ms when five machines were destroyed, and 104 writes failed.
58,000 reads failed when one set suddenly took a third of the traffic, and 155,000 through 10 s at twice the rate. Over the whole run the p99 was 668 ms.
[The log](0.4-five-minutes.md) has the rest.

## The traffic

All three are models, with values of 2 KB. A run plays 30 to 80 minutes of a shop in 30 s, so sets come and go far faster than in life.

| | what it models | keys in a query | writes |
|---|---|---|---|
| `tallow` | sets that drift, read with best-sellers and stray items | 110 | 1 for 10 queries |
| `flash` | one new set after another takes a fifth of all queries | 90 | none |
| `bazaar` | sets that overlap, change and end, among one-off queries | 78 | 1 for 5 queries |

## How it was measured

- **The machines** were virtual: 120 servers of one core, and 24 clients of four. Each client ran the load, and a gateway or four twemproxy processes.
  Their network costs much CPU, and their timing is noisy: two runs of one build can differ twofold in their p99.
- **Redis** 7.0 ran on the same servers, in memory, with no replicas and no disk. Huddle kept three replicas of every item, and synced every write.
  So Redis could have held three times the data. Huddle's replicas also help it: even without moves, a query visits at most 40 servers, and not 120.
- **A run** starts a new cluster, loads its items, and raises the rate evenly from nothing for 30 s. Huddle starts with nothing learned, and sees no query twice.
  Each point is 5 s of that, so no rate was held for long. A wait counts from when the query was due, a failed read counts as 5 s, and every answer is checked.
- **The systems** took turns, and each round had a new trace for all. Redis's rate rose only to 18,000. It was slow by then but still answered everything, so its greatest rate wasn't found.
- **The commits** are `29d4e57`, one small change before the release, and `a543db7` for 0.3, with its own smaller default budget.

[The output](curve-120.txt) has the words of every run, with fan-out, moves, writes and CPU for each step. `scripts/machines.py` makes such runs.

## Other sizes

On [48 separate machines](0.4-machines-48.md), measured as above, 0.4 kept a p99 of 50 ms on `tallow` up to 19,000 queries a second, and Redis up to 3,000.
It kept 20 ms up to 12,000 in the median run, and at no rate in the worst. **So those 48 held more at a short p99 than these 120.** They were other machines, and we don't know how much the size is to blame. `bazaar` was no better than Redis.

The gain over hashing grows with the cluster, since hashing then scatters a query more widely. These are queries a second on `tallow` and `bazaar`, as a multiple of Huddle's own with `--placement hash`.
Their clients waited for each answer, which flatters Huddle.

| servers | release, and how | `tallow`: median (worst) of three | `bazaar` |
|---|---|---|---|
| [12, on one machine](0.4-benchmarks.md#12-servers) | 0.4, with gateways and default options | 1.00 (0.71) | 1.00 (0.99) |
| [48 separate machines](0.3-scale.md#separate-machines) | 0.3, with the library and an ample budget | 1.6 (1.6) | 1.1 (1.1) |
| [399, on one machine](0.4-benchmarks.md#399-servers) | 0.4, with gateways and default options | 5.9 (5.5) | 2.4 (2.1) |

[The logs of runs](README.md) have the rest, with two real traces.

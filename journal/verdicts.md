# From a capture to a verdict

**The problem.** Given a minute's `MONITOR` capture of 200 fixed pages, 0.3's `simulate` said "no, Huddle would not help",
while a live cluster gathered them to 1.03. A capture of a Redis Cluster showed it only fragments of queries.

## The result

    .ci/stock/install && cargo build --release && scripts/verdicts.py --seed 3

Four processes on one host play 200 reads a second for a minute through an unmodified client, to a real Redis, a Redis Cluster of six or twemproxy.
They then play the same to 39 Huddle servers. Figures are the servers touched by one of the application's reads, in the second half. Each is one
run, on one machine that was busy with other work, which makes moves dearer and captures noisier. Seeds 1 and 2 were used while building; 3 was not,
except that the warning of pauses was added after it.

| client | traffic | live | its price of a move | predicted | what the report adds |
|---|---|---|---|---|---|
| redis-py, `MGET` | 200 fixed pages | 1.00 | 2.3 | 1.00 (0.3: 11.2) | 1.0 to 6.7, by the price |
| redis-py, pipelines | `dashboards` | 3.51 | 7.1 | 3.27, -7% | 3.0 to 4.0, by the price |
| ioredis, `Promise.all` | `storefront` | 8.24 | 7.9 | 4.64, **-44%** | can't tell: the client pauses, and a gateway would cut its pipelines |
| redis-py cluster | 200 fixed pages | 1.00 | 2.2 | 1.02, +2% | 1.0 to 6.9, by the price |
| redis-py cluster | `tallow` | 1.46 | 4.3 | 1.44, -2% | |
| redis-py cluster | `random` | 12.83 | 2.9 | 12.72, -1% | the verdict is no |
| node-redis cluster | `feed` | 6.37 | 10.1 | 4.40, **-31%** | 3.8 to 7.2, by the price |
| ioredis cluster | `tiles` | 3.82 | 6.9 | 3.42, -11% | can't tell: 4% of the keys lost fragments |
| redis-py cluster, 8 threads each | `tallow` | 1.43 | 4.1 | 1.57, +9% | can't tell: 40% of the keys lost fragments |
| redis-py, twemproxy | `tallow` | 1.47 | 4.3 | 1.69, +15% | can't tell: 6% of the fragments were guessed |

Eight of ten are within 20%. With seed 2, `feed` was 7.7 live at a price of 12.3, a little above its range. We have no run on separate machines.

## The price of a move was the last cause

We expected the budget and the clock to explain the wrong "no". With the budget mended, the pages still came out at 5.8, and the clock changed little. The
simulator kept the price of 10 that a cluster *starts* with, while the live one measured 7 within six seconds, and 3 soon after. At 10 the savings account is
empty for most of the minute.

A capture can't give the price. It was 2 to 4 where moves soon ended, and 7 to 12 where small ones went on; between machines it is [1 to 3](move-price.md).
Items per move don't predict it: `tallow` has 1.7, and `feed` 1.8. At 4, `feed` and `tiles` were 24 and 27% low. At 6 the fixed pages were 34% high. So a capture gets 5, and
is replayed at 2 and 12 too. The report gives that range whenever it matters. A higher price for traffic that keeps moving would fit this table better, but only one machine.

## Which reads were sent together

0.3 joined a connection's reads if they were at most 30 µs apart. ioredis writes each command by itself, up to a millisecond apart, so its 12,000 pages became 27,000 queries.

| the longest gap | result |
|---|---|
| always a millisecond | not built: it would join a busy client's separate pipelines |
| the octave with the fewest gaps | right on one capture of ioredis, and 16,752 queries on the next |
| **the first octave that has almost none, or else a millisecond** | 12,188 to 12,731 queries for ioredis, and exactly 12,000 for redis-py |

Reads are joined only if some of them were too close for a reply in between. So a client that waits for each `GET` isn't taken for a pipeline.

A live gateway has the same trouble: it made 1.31 queries of each of ioredis's pages, which is most of the miss on `storefront`. The simulator doesn't model that, so the report warns of it.

## Joining the fragments of a Redis Cluster

Time alone isn't enough, since a host's processes overlap. Keys would be enough, and would flatter the result. So a fragment joins the query whose *connections* it
usually fires with, once the nodes' clocks have been aligned by the same coincidences.

| a fragment may join | keys in queries that lost fragments | |
|---|---|---|
| within 3 ms | 14 to 18% | a busy machine pauses clients for longer |
| **and within 30 ms, if the query is evidently incomplete** | 2% | its keys are on too few nodes to be chance |
| and then any connection's query | threads that share a pool: 17%, from 42% | but their fan-out went from 1.5 to 1.9, against 1.4 live. A wrong join costs more than a missed one |

The same test of chance tells the report when to doubt itself. It also doubts captures whose keys leave long stretches of slots unused, since a node is then missing.

## What limits the gain

A limit that was reached may have cost nothing. So each is lifted in a replay of its own, and named only if fan-out then falls by 15%. Beyond 20 million
keys read that would take too long, and the report only says which options to try.

# The gateway: its protocol code, its pipelines and its memory

The timings here were taken on a shared 32-core machine with a load average of 60 to 110. Read them
as ratios.

## A library for RESP, or not

We meant to use `redis-protocol`. Its decoder starts again at the first byte whenever more input
comes, recurses on nested arrays, and knows no inline commands, so it would have needed a bounding
parser in front of it anyway. Its encoder copies every value. So we wrote the small part that a
server needs, and then measured (`cargo run --release -p huddle-gateway --example protocol`):

| | ours | `redis-protocol` |
|---|---|---|
| read an `MGET` of 110 keys | 5.1 µs | 11.0 µs |
| read one of 10,000 keys, a packet at a time | 0.5 ms | 26 ms |
| get 110 values of 2 KB ready for the socket | 6.0 µs | 24.3 µs |

The library stayed, as the second opinion in the fuzz tests.

In a profile of a gateway under `huddle bench builtin:steady,scale=0.01` (`perf record -g -p PID`),
69% of the samples were in the kernel, mostly copying to and from sockets, and 4% in this crate's
own functions. The largest item of ours is counting references to values: about 5%. There is little
left to win here without sending fewer bytes through the kernel.

## Threads

Each thread has its own runtime and router, and keeps the connections that it is given, so a query
never changes threads. The price is hints, copies and sockets for each thread. With 399 servers and
four threads a gateway had 1,507 open files and 55 MB; with one thread, idle, 10 MB. We didn't build
a router shared between threads.

## Pipelines

This is 0.2's design. [Its successor](gateway-pipelines.md) makes a pipeline's reads one query.

Run one at a time, each pipelined write would wait for its own sync. Instead a connection takes all
the commands that have come, up to the first read and write of the same key or 16 writes of one, as
one *round*. Its writes go as one batch, and its reads beside them. With `redis-benchmark -c 1 -d
2048 -r 100000 -t set,get -P N`, on 30 servers with their folders in memory, one run each:

| pipeline | `SET`s a second | `GET`s a second |
|---|---|---|
| 1 | 1,100 | 3,800 |
| 16 | 10,100 | 31,100 |
| 1,000 | 40,400 | 84,200 |

**A wrong guess:** that 4,096 keys would do as a bound on a round. A test that pipelined a thousand
`GET`s of one 1 MiB value made a round of hundreds of megabytes, and the memory budget then closed an honest
client in the middle of a reply. Now a round reads as many keys as should bring 2 MiB, going by the
last round, and answers far beyond that must borrow from the budget or become a clear error.

## What watching costs

`scripts/gateway_costs.py` gives CPU time for one `MGET` of 110 values of 2 KB, over five rounds:

| median (range) | gateway, µs | servers, µs |
|---|---|---|
| plain | 167 (114 to 195) | 128 (116 to 163) |
| plain, scraped and with the dashboard open | 180 (139 to 208) | 139 (124 to 155) |
| TLS in the cluster | 290 (224 to 371) | 215 (170 to 296) |
| TLS for clients too | 333 (271 to 527) | 231 (182 to 354) |

TLS at both ends doubles a gateway's CPU. The first two rows can't be told apart on so noisy a
machine, and the histograms are on in both. The profile above is better evidence: with a scrape and
a dashboard refresh each second, histograms, every clock reading and the whole HTTP thread came to
0.9% of the samples.

## Which items are shared

The dashboard's list first sampled one query every 100 ms. The first screenshot gave it away: a set
read by one query in ten was shown in 84% of them, because a clock picks the first query of each
burst. Queries are now sampled at random, at odds that are set each second.

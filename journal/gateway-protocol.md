# The gateway: its protocol code, its pipelines and its memory

*[Since removed](README.md#what-was-removed), and last in `49d9341`: the example `protocol`, `gateway_costs.py`, `router_cost.py`.*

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
one *chunk*. Its writes go as one batch, and its reads beside them. With `redis-benchmark -c 1 -d
2048 -r 100000 -t set,get -P N`, on 30 servers with their folders in memory, one run each:

| pipeline | `SET`s a second | `GET`s a second |
|---|---|---|
| 1 | 1,100 | 3,800 |
| 16 | 10,100 | 31,100 |
| 1,000 | 40,400 | 84,200 |

**A wrong guess:** that 4,096 keys would do as a bound on a chunk. A test that pipelined a thousand
`GET`s of one 1 MiB value made a chunk of hundreds of megabytes, and the memory budget then closed an honest
client in the middle of a reply. Now a chunk reads as many keys as should bring 2 MiB, going by the
last chunk, and answers far beyond that must borrow from the budget or become a clear error.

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

## Trying to make the gateway cheaper (0.3)

We wanted 0.8 of Redis placed by hand, through a gateway. **We didn't get it.** In a profile
(`perf record -p PID`, 48 servers, `steady`, one thread, a shared machine) 65 to 74% was the kernel: waking
other processes and sleeping 20%, the two copies 15%, and the rest TCP. No function of ours was above 3%.
The client library's profile was much the same on `steady`, `tallow` and `bazaar`, and feeds were a small part.

| change | what we saw, on the shared machine |
|---|---|
| 1,024 pieces in a write instead of 256 | 1.37 writes for each reply became 1.00 |
| load hints' two levels in separate loops, without branches | hints fell from 3.1% of the profile to 1.6% |
| end the router's turn after 128 KB of values | see below |

The router used to read every ready socket before any reply was written, so with many connections values
had left the cache by then, and the copy out took twice as long. CPU µs for a query, with three gateways of
one thread running at the same time, three runs:

| a turn ends after | 4 connections | 24 connections |
|---|---|---|
| all sockets | 208, 205, 206 | 273, 243, 209 |
| 512 KB | 206, 195, 180 | 171, 129, 191 |
| **128 KB** | 210, 201, 196 | 161, 117, 172 |

On a quiet machine of 32 cores, with 399 servers and 32 clients in a closed loop, in queries a second:

    scripts/router_cost.py --settle 20 --seconds 2 --trace builtin:steady,scale=0.2,hours=1 \
        NEW:direct OLD:direct NEW:redis OLD:8 NEW:4 NEW:8 NEW:16

| | before | after | over Redis |
|---|---|---|---|
| Redis placed by hand | | 49,692, 48,942, 49,424 | |
| client library | 47,436, 46,890, 47,782 | 47,576, 47,661, 48,690 | 0.96 |
| a gateway with 4 threads | | 21,064, 21,377, 21,051 | 0.43 |
| 8 threads | 26,496, 27,833, 28,148 | 26,034, 26,926, 28,127 | 0.54 |
| 16 threads | | 29,012, 29,520, 28,796 | 0.59 |

So with four connections to a thread **the three changes made no difference that we could measure**. What
helped was threads, and the default is now 8 instead of 4. We stopped there because each thread is a router,
with its own hints, copies and feeds. What is left is the second trip of 220 KB through TCP, and two more
wake-ups. Splicing from socket to socket would save only the copies, and would need servers to frame
replies in RESP and in the client's order; we didn't build it.

## A second attempt (0.3)

We profiled the whole quiet machine (`perf record -a`), with 399 servers, 32 clients and a gateway of 16 threads,
at 28,000 queries a second. A query took 1,140 µs, of which about 780 were CPU:

| µs a query | copies in the kernel | waking and sleeping | the rest of the kernel | its own code |
|---|---|---|---|---|
| server | 52 | 38 | 78 | 148 |
| gateway | 93 | 43 | 89 | 90 |
| the benchmark's client | 43 | 18 | 40 | 48 |

The other 360 µs were spent waiting, mostly, we think, for idle virtual cores to wake. Each process was already
woken only about once for a query. Even with none of the gateway's own code the rate would rise by under a tenth, and 0.8
needs a third. So we tried the kernel's parts. In queries a second, as the command above measures them,
with runs of 2 or 3 s:

| | 8 threads | 16 threads | client library | |
|---|---|---|---|---|
| as it is | 27,000 to 28,200 | 27,800 to 28,200 | 43,300 to 47,700 | 32 threads: 28,800 |
| the gateway joins a reply's 220 pieces, and writes one | 27,300, 25,200 | 26,000, 25,900 | | slower |
| servers do so too | 24,600 | 25,900 | 42,600, 42,400 | slower |
| Reno instead of the machine's BBR, which paces | 27,600 | 28,400 | 48,400 | no difference |
| poll for 1.5 ms after a query instead of sleeping | 28,600 | 32,000, 30,200 | | p99 3.3 to 3.5 ms for 2.3 |

**None was kept.** Polling gains a tenth only with threads to spare, and has a worse p99. `a585473` has joining
(`JOIN=1`) and polling (`SPIN=1500`). **Wrong guesses:** that small pieces made the kernel's copy slow, and that pacing delayed replies.

# Earlier releases' benchmarks

These sections stood in [the benchmarks](../../BENCHMARKS.md) until they no longer measured the present code. The first two measure 0.6, on one machine of 32 cores,
and have medians with the worst run in brackets. Their runs are in [the release's figures](0.6-release.md) and [its writes](0.6-writes.md).

## The CPU time of one read

    scripts/read_costs.py target/release/huddle --rival --copies --seconds 1

These are microseconds in the servers and the gateway or proxy together, for keys that are already in one cell or shard.

| read | Huddle 0.6 | Redis |
|---|---|---|
| 110 values of 2 KB | 294 (311) | 456 (456) |
| 100 of 100 bytes | 131 (145) | 130 (132) |
| one `GET` | 70 (73) | 28 (29) |

## Writes

    scripts/write_figures.sh target/release/huddle     # or: redis

One cell held 500,000 items of 2 KB. Here Redis was durable too: three servers, with `appendfsync always` and `WAIT 1`.
The machine's host disturbed [half of these runs](0.6-writes.md).

| | Huddle 0.6 | Redis |
|---|---|---|
| p99 of 1,000 writes a second beside reads, ms | 7.3 (11.3) | 7.2 (11.1) |
| writes a second from 64 clients | 14,300 (12,400) | 11,500 (8,400) |
| items loaded a second | 52,500 (51,800) | 76,100 (74,000) |
| p99 of reads beside bulk overwrites, ms | 21 (26) | 15 (22) |
| rebuilding a server, MB a second | 258 (244) | 120 (110) |

Huddle loads more slowly than Redis, with over twice the CPU time and disk traffic. With a tenth as many items, Redis
won the first two rows too.

## At 399 servers

We ran 0.7 once with 399 servers and 400 gateways, on 498 noisy virtual machines, with `tallow` and 20 million items of 256 bytes.
Bare sockets had a p99 of 36 ms there at 60,000 queries a second.

| queries offered a second | answered | p50 | p99 |
|---|---|---|---|
| 7,500, for 3 s | all | 27 ms | 175 ms |
| 37,500, for 3 s | 93% | 77 ms | failed |
| 60,000, for a minute | 19% | failed | failed |

Writes overtook slow queries, whose repeats kept the servers full. We saw no wrong answer. [The log](0.7-scale.md) has the rest,
and [0.6's](0.6-scale.md) has faults, and Redis behind twemproxy, which failed no read up to 45,000 a second.
In [a later run](0.8-where-the-time-goes.md), a query had a fan-out of 2.8, waited for 14 servers and took 8.5 requests
at 12,000 a second, against 25, 59 and 140 in the collapse.

# Five minutes at Tallow's rates, on 120 machines

*Tallow* is the shop that Huddle is designed for: 400 servers, with 300,000 queries, 30,000 writes and 50,000 moves a second. This is the share of 120 servers,
through gateways, with default options and 10 million items. It is **one run, of `d998f6b`.** The release's last changes
[came from it](../loud-onset.md), and our allowance of machine time didn't cover a second run.

**The rate held and no answer was wrong, but every aim for the p99 was missed, and reads failed when a set turned loud.**

| | aim | reached |
|---|---|---|
| queries and writes a second | 90,000 and 9,000 | 90,083 and about 9,000, outside the surge |
| moves a second, of which about 7,000 were ordered | 15,000 | **13,792.** The default budget allows about 14,500, and `huddle status` said that it held gathering back |
| values | 2 KB, or the largest that the network carries | **512 bytes** ([why](#the-network)) |
| wrong answers | 0 | 0. The items that the surviving clients wrote were read back |
| failed reads outside the surge | 0 | **57,838** in the first 4 s of the loud set, and 923 in the 3 s after the surge. None when the machines were lost |
| p99 in each of the 16 steps of 15 s without an event | 20 ms | **23 to 131 ms,** and 43 in the median step. The p50 was 3 to 11 ms |
| p99 in the loud set's two steps | 20 ms | **failures,** and then **82 ms** |
| p99 in the step in which five machines were lost | 100 ms | **395 ms** |
| 10 s at twice the rate | | 153,000 to 180,000 answered a second, and 154,511 refused in all |
| writes that failed or had an unknown outcome | | 104, all when the servers were lost. The p99 of writes was about 100 ms between the events, and up to 668 in them |
| fan-out; moves a query; the busiest server's CPU over the median follower's | | 2.7, against 23 to 35 [with hashing](curve-120.txt); 0.15; 1.1 to 1.5 in each step, and 3.6 in the worst second |
| CPU of all machines, seen from outside: median; most | | 83%; 93% at second 75. Later 63 to 67%; 82 to 88%. The busiest were clients |
| memory of the machines, seen from outside; a server's own | | 6 to 7% of 12 GiB in the median, and 9% at most; at most 106 MB |

[Every step](five-minutes-120.txt) is kept. Its CPU is in per cent of one core, as each machine saw it.

## What happened when

The servers had three cores. Each of 48 client machines had four, and ran a gateway and its share of the load. Sets drifted throughout: the average one was replaced six times.

| second | |
|---|---|
| 0 to 60 | warm-up, from nothing learned. Orders took half of the budget, so fan-out was still 5 at its end |
| 135 to 165 | one gathered set takes a third of the queries and of the writes |
| 212 to 222 | twice the rate |
| 293 to 299 | four servers of four cells are destroyed, two of them leaders and one a host of the coordinator; then one client's machine. Its figures are lost with it |
| 322 to 329 | one client's machine is slow, for a reason that we don't know. That is the step with 131 ms |

## What set the p99

- **The loud set.** Its readers filled its cell's links before the gateways had copies. Two of the 47 gateways got theirs in time, and failed no read.
- **The lost gateway** cost more than the lost servers: the p99 was 44 to 234 ms in the seconds of the servers' loss, and 499 in that of the gateway's. Writes to its copies waited for its lease,
  and the other gateways' reads waited for those writes. [The journal](../loud-onset.md) has what we changed for both.
- **Otherwise,** we don't know. The queries over 20 ms spent half of their time on one server's reply, and no server had more than 4% of them. The clients' p99 ran from 20 to 116 ms.
  These machines [stall for tens of milliseconds](../loud-copies.md#what-the-slowest-1-wait-for) when they are busy, and a new set's queries wait for the slowest of 35 servers.

## The network

| a bare socket, with one request for each query | 2 KB | 1 KB | 512 bytes |
|---|---|---|---|
| replies a second, of the 90,000 needed | 68,400 | 138,100 | 186,400 |
| the three slowest clients, of the 1,917 that each needs | 760 to 1,094 | 1,294 to 2,054 | 1,746 to 2,874 |

In all, it could have carried 1 KB. We chose 512 bytes since three clients couldn't have, or only just. We also replaced the slowest machine before the run.

## The rehearsal

On 12 servers and four clients at 7,600 queries a second (`tallow,scale=0.5,hours=2`, 25 s), fan-out was 2.0 and falling. With `--force-moves 160 --scattered` and a loud set in the last 5 s it was 3.2,
and few but the ordered moves were made. Orders are charged to what gathering has saved, which is little in so small a cluster.

## Repeating it

    scripts/bare_network.py client --hosts 'db{}' --servers 120 --at T --value-bytes 2048,1024,512 --seconds 3 --in-flight 2
    scripts/peak.py --hosts 'db{}' --index I --servers 120 --clients 48 --dir /data/huddle \
        'builtin:tallow,scale=5,hours=8 --whole --delay 12 --value-bytes 512 --rate 92000 --warmup 60 --seconds 300 --step 15 --slow-ms 20
         --lose 3 31 60 95 167 --bench="--loud 135+30 --surge 212+10 --force-moves 150 --scattered"'

Stop the servers of `bare_network.py` first, since both scripts use one port. `peak.py` prints when second 0 is, and you destroy the machines.

## Which of Tallow's figures are measured

| | Tallow | the most that has run | so it is |
|---|---|---|---|
| queries, writes and moves for each server | 750, 75 and 125 a second | 750, 75 and 115, here | measured, with a quarter of the bytes, and with the p99 above |
| the same in all | 300,000, 30,000 and 50,000 | 90,000, 9,000 and 13,800 | **worked out.** A new set would lie on 70 cells and not 35, and the hottest key would get 3.3 times the reads |
| servers | 400 machines | 120 machines; 1,000 processes on one | **worked out** for separate machines |
| items | 2 billion; 15 million in a cell | 10 million; in 0.3, [9 million in one cell](0.3-scale.md#large-cells) | **worked out** |
| a p99 of 10 ms at those rates | | 23 ms in the best step | **not shown** |

# Choosing a replica, and when to give up on it

*[Since removed](README.md#what-was-removed), and last in `49d9341`: `slow_server.py`, `router_cost.py`.*

## The problem

Gathering a set puts all its reads on one cell. With only leaders reading, the busiest of 120
servers served 13 times the mean. Any replica with a lease can read, but a router then has three
chances to pick a dead or paused one. The usual cure is to hedge at about the 95th percentile. We
can't afford that: a hedge counts in fan-out, and would add 0.05 to a figure whose best is 1.

## What we chose

A router ranks a cell's replicas by, in order:

1. whether it has lately refused or dropped a connection;
2. how many of this router's reads it still owes, counting those whose query has ended;
3. the load that it last reported, times a random factor between 1 and 3. An old report fades.

The second rule does most of the work of a hedge. A paused server owes a read from the first one
sent to it, so the next goes elsewhere at once, with no timer. Few reads ever wait for it, and
so the hedge can be slow: twice the slowest recent reply, between 25 and 250 ms. On a saturated machine
that bar rises by itself. A router that wakes late skips one round of hedging, since the replies may
be lying in its sockets. We built only this, and didn't measure a percentile hedge against it.

Leaders are found over peer ports, on the one connection to each cell that also carries its feed, so
the search costs no query anything. A request is only given to an open connection and is written at
once or taken back. So none leaves after its query has ended, and "never left" is certain for a write.

## What it gave

    scripts/routing.py --rate 2000 --rows replicas,faults

120 servers, `steady` gathered, 8 clients, on a machine that others were loading far beyond its cores.

| reads from | busiest server | fan-out | closed loop, queries a second, three runs |
|---|---|---|---|
| leaders | 13.0 times the mean | 1.000 | 13,826, 8,423, 16,173 |
| any replica | 4.4 times | 1.000 | 13,851, 7,739, 7,423 |

The load is spread as it should be, with no hedge showing in the fan-out. The rates are noise, and
show no gain: eight clients don't saturate a leader.

At 2,000 queries a second, which is far below the peak, with the fault in the busiest cell. One run each:

| | failed reads | longest read | p99 in the second before, and of, the fault | fan-out |
|---|---|---|---|---|
| follower killed | 0 | 22 ms | 5.5 ms, 5.2 ms | 1.000 |
| follower paused for 2 s | 0 | 75 ms | 6.0 ms, 5.7 ms | 1.001 |
| leader killed | 0 | 255 ms | 5.3 ms, 8.3 ms | 1.001 |
| leader paused for 2 s | 0 | 377 ms | 4.0 ms, 223 ms | 1.007 |

A lost leader costs readers less than an election takes, because followers serve until their own
leases run out.

## A worry that came to nothing

Only a leader advises or grants a copy, so reading from any replica hears the advice a third as often.
We expected to have to send small shares of a query to leaders. On `builtin:tallow,scale=0.3` at 120
servers (`huddle bench --direct --copies 2000 --clients 16 --rate 4000 --value-bytes 256 --warmup 8
--seconds 8`, with `--reads leader` and `--reads any` in turn), fan-out was 1.71 and 1.62 from leaders,
and 1.62 and 1.64 from any replica. Without copies it was 2.46 and 2.93. A read goes to the leader
only when it asks for a copy.

## A server that is slow, and not dead (0.3)

The rule about owed reads needs reads that overlap. At a light load a router has one in flight, so it
went on sending a third of a cell's reads to a server that answered 20 ms late, below the hedge's 25 ms.
We built two cures:

- **Hedge early,** at three times the median and 1 ms more (`48466b9`). It needs no memory.
- **Avoid, and try with duplicates** (`router/src/slowness.rs`). One slow reply makes a router avoid the
  server for half a second. After two it only sends *trial* reads, copies of reads that another replica
  gets at the same time, so that finding out whether the server is well delays nobody.

`scripts/slow_server.py --rounds 2 --seconds 6 PROGRAM...`: 48 servers, `steady`, 2,000 queries a second
from 32 new routers, on a quiet machine. The slow server is in the busiest cell, and had about 6% of the
reads. The delay starts with the measurement, so finding the server is counted.

| | p99, well | p99, 20 ms added | fan-out then |
|---|---|---|---|
| as in 0.2 | 1.45, 1.32 ms | 22.1, 22.1 ms | 1.000 |
| hedge early | 1.23, 1.33 | 2.8, 2.8 | 1.064, 1.066 |
| **avoid, with trials** | 1.42, 1.25 | 0.70, 0.83 | 1.005, 1.005 |
| the same, and the server leads (`--leader`, one run) | 1.41 | 0.69 | 1.005 |
| the same with `--clients 128` (one run) | 1.32 | **21.7** | 1.007 |

The p99 *falls* because the script's proxy is itself slower than a bare server, so read it as "no worse".
The hedge pays fan-out for every read that it rescues, for as long as the fault lasts. Avoiding pays once.
A server that was slow only for the 2 s of warm-up served 74% of its usual items over the whole 8 s.

**The last row is a miss.** Each router learns for itself, at two delayed reads. With 128 routers that is
up to 256 of the run's 12,000 queries, which is over 1%. The cost doesn't recur, but a short window shows it.
Routers could tell each other through the cell's feed. We didn't build that: one router with a bad path, or
one busy moment, would then turn every router away from a healthy replica at once.

We expected false alarms to cost fan-out on a noisy machine. At a load average of 55, hedges and trials
together came to 4 to 16 in 24,000 queries of `tallow` or `bazaar`. We rejected probes without keys on the
data port, since an outside observer couldn't tell them from part of a query.

**One doubt is open.** On `bazaar` in a closed loop (`scripts/router_cost.py --servers 48 --settle 10 --seconds 2
--trace builtin:bazaar,scale=0.1,hours=1 NEW:direct OLD:direct`) fan-out was still falling from run to run, new and
old in turn: 7.66, 6.69, 6.64, 5.87, 5.99, 5.04. The new routers lie about 0.4 above that line. One slow reply
from a leader then also stopped requests for copies, which may be why; now it takes two. We didn't repeat the
run. At a light load, with four variants running at once, the means were 4.80 with avoiding and proofs, 4.78
with proofs alone, 5.25 with avoiding alone and 4.97 with neither, with single runs up to 0.5 from their mean.

## Zones (0.3)

A replica in another domain ranks as if it owed 16 more reads, and a slow one 32. So one number decides
"near unless overloaded", with no new state. The reported load doesn't override it: a busy near replica
that answers promptly is still the cheap one. The constants are guesses, tested for behaviour only.

One trap: only leaders advise copies, so a router whose near replica follows would never get any. One in 16
of the requests for at most 4 stray keys therefore goes to the leader. Those carry few bytes.

## Redirects while a move is unsettled (0.3)

We expected at most one redirect for each router and move. But between Release and Settle the target
serves an item only with the source's proof, and routers kept the hint and dropped the proof. So each further
read went target, home, source, target: worse than having learned nothing. They now keep proofs for 2 s.

Through a gateway with 4 threads, at 48 servers and 3,000 queries a second, `huddle_redirects_total` for 24,000
queries went from 4,372 to 2,134 on `tallow`, and from 31,035 to 28,057 on `bazaar` (`scale=0.1`; one run each,
on a crowded machine, with other changes between the two builds). We didn't find what `bazaar`'s rest is.

## Sparing the leader (0.4)

On separate machines, full leaders still answered half as many reads as their followers. We changed three things:

- **An old report of load moves toward the cell's latest,** and no longer toward zero. Before, the replica that a router had asked least
  looked idlest, so a router that seldom reads a cell gave its leader a third, however busy.
- **A leader's weight has a handicap,** of up to a half, that grows with the cell's load. A router steers by the difference in load, so without
  one, some difference always remains.
- **A follower holds a read for up to 5 ms (now [20](loud-copies.md))** while a write to one of its keys ends (`cell/src/reading/waiting_reads.rs`). That [lost in 0.1](speed.md),
  when a read that had waited in vain was refused. Now it gets the other keys, and later readers of a write that is held up don't wait.

48 one-core machines, at about 70% of 0.3's peak, with `scripts/peak.py`: `tallow,scale=0.5,hours=2` at 15,000 queries a second, and
`bazaar,scale=0.3,hours=2` at 7,500. Each cell is the median leader's and follower's CPU in percent, and then the p99 in ms. Each is one run.

| | `tallow` | `bazaar` |
|---|---|---|
| with only the last of the three (`700b9c7`) | 50, 43; 26 | 51, 42; 43 |
| and [cheaper entries](cheap-entries.md) as of `429790a`, and the first | 45, 42; 32 | 46, 40; 30 |
| **and the handicap** | 42, 45; 41, and again 39, 41; 20 | 43, 39; 34, and again 43, 40; 46 |
| instead, the leader only if both followers owe a read | 25, 47; 27 | 39, 40; 82 |
| instead, only if both owe four | | 41, 41; 32 |

The aim was a leader at most 1.15 times as busy as a follower. That went from 1.16 and 1.21 to about 0.94 and 1.09. **The p99 shows no gain:** it differs more
between two runs of one build than between builds. The last two rows were never committed. They leave a quarter of a cell's CPU unused on `tallow`.
On `bazaar` a leader still got 650 reads a second, which ask for copies or for advice on them, and 760 other messages from routers. In every variant
there, three quarters of the slow queries had waited for a leader.

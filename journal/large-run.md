# How can a collapse of 399 servers be seen on one machine?

**Run production's nodes and routers in virtual time, and charge every message what it cost on the real machines.** `checks/large-run` does that.
With 0.7's logic it collapses at about the same rate as [the real cluster](runs/0.7-scale.md), and for the same cause. **It doesn't stay as low:** it swings between 7,000 and 28,000 answers a second, where the real one stayed near 11,000.

## The problem

Three rehearsals at smaller sizes missed the collapse. Real processes of that number fill 32 cores at a twentieth of the target's rate, and have no network.
The test `convoys` shows the loop with 72 servers, but we chose its capacities so that it would, and its bundles are placed by orders. It can't say what a redesign will carry.

## Using it

    cargo run --release -p huddle-large-run -- --rates 15:60000,39:60000 --loud 30+6 --step 3 --seed 2
    cargo run --release -p huddle-large-run -- --loud 75+20                                   # the real run's 110 s
    cargo run --release -p huddle-large-run -- --servers 48 --gateways 48 --rates 5:2000,20:2000

`--help` has the sizes, workloads, surges, faults and prices. The first command took 2,000 s of CPU and 12 GB, and the third takes about 30 s of CPU.
We haven't run the second, nor any on more than four cores. We estimate 5,000 s of CPU and 17 GB for it.

| column | what it is |
|---|---|
| answered, failed | Queries a second, and in all, by when they were due. An answer after 5 s is a failure, and a failure counts as 5 s in the p50 and p99. |
| fan-out, waited | The means of the answered queries: servers that got keys, and servers waited for. |
| requests, visits | All the read requests that servers took, over the answers. Visits leave out pings. |
| keyless, busiest | As on the real machines: pings' and checks' messages for each answer, and the busiest server's items over the mean. |
| repeated; refused | Shares of the queries that routers ran; and of all that were due. |
| wire, queues | Between machines; and in both machines' networks, with their stalls. |
| server, inside | Before a server read the request; and from then until its reply, which is mostly its check with a peer. |
| gateway, compute | In admission, behind a batch or unread; and the price of its own messages. |
| repeats, pings | Whole round trips for the snapshot's sake; and time with none of its reads on the way. |

Every answer is checked for its values, for their age against the writes of all gateways, and for being one snapshot. A wrong one fails the run.

## The model

A server's machine has one core for the node and one for the network. Four gateways share a machine, with a core each and one for the network. No process sees the network's queue.
Messages are really encoded and decoded. Servers report their waits, and refuse a connection's reads after 100 ms of backlog, as the real shell does.

| trait | value | where it comes from |
|---|---|---|
| a machine is stalled | 16% of the time | measured: hosts took 11 to 22% |
| a stall; a packet's way | 8.1 ms on average; 1 ms and on average 0.72 more | **fitted** to bare round trips. Their p50, p90, p99 and p99.9 are 4.0, 15.4, 37 and 59 ms, against 4.0, 15, 36 and 61. A test keeps that. |
| machines at half speed | a tenth | chosen, after those whose hosts took half |
| 1,000 bytes in the network | 15 µs at each end | derived from the tunnel's cores under bare sockets |
| a packet in the network | 40 µs at a server, and 24 at a gateway | the tunnel's cores in the collapse, over our estimate of its messages, gave 30. **Refitted once,** on seed 1, to each side's cores. |
| a message in a process | 18 µs in a server, and 11 in a gateway | likewise, from 15 |
| 1,000 bytes there; a turn; a client's command | 4; 15; 100 µs | estimated from profiles on one machine |
| a sync | 2 ms | guessed |

No price was fitted to a rate of answers.

## Beside the real run

These are of `9267772b`, which reads as 0.7 does, with this run's gateways added. [The output](runs/large-run.txt) is kept. Seeds 2 and 3 were not used for fitting.
Each figure of the model is of 3 s. The real peak is from a climb after learning, and the model's from the cold start.

| | real | seed 2 | seed 2, with at most two rounds |
|---|---|---|---|
| well below the peak: answered; p50; p99 in ms | all of 7,500; 27; 175 | all of 18,000, still cold; 58; 299 | all of 18,000; 50; 168 |
| the peak: answers a second; visits for each | 34,900; 14 | 38,400; 13 | all of 42,000; 5 |
| there: visits at leaders; queries that held keys | 54%; 3% | 62%; 4% | 38%; none |
| the collapse: answers; visits for each; fan-out | 11,300; 121; 15 | 10,400; 125; 15 | all but 20 of 54,000 a second; 5; 3.2 |
| there: visits at leaders; queries that held keys | 86%; 8% | 87%; 13% | 36%; none |
| there, cores: servers, their network, gateways, theirs | 111, 203, 66, 88 | 95, 149, 62, 74 | 60, 107, 34, 52 |
| **afterwards, offered 60,000** | **9,800 to 13,000 for a minute; about 120 visits** | **6,700 to 26,400, and 18,300 on average, for 15 s; 27 to 68 visits** | 58,900 and 56,600; 5 and 6 visits |
| beside a loud group: answers; visits for each | 2,100; 873 | 900 and 2,000; 1,555 and 475 | not run |
| writes in the collapse: p99; failed | 3.2 s; 0.3% | 0.8 to 1.4 s; almost none | 0.1 to 1.1 s; up to 0.2% |

Seed 3 did the same: a peak of 38,100, and then 11,100 answers a second with 120 visits for each, then 7,300, and 28,400 as the run ended. It failed 0.05% of its queries at 18,000 a second, and 2% at 30,000.

**The cause is the same, and is not mere saturation.** The last column has the same traffic and machines. Its only change is one that must never ship: in `repeating.rs`, `outrun.clear()` once `self.rounds.latest() >= 1`.
It answered three times as much with less work. It also shows that the checker works, which found torn snapshots in 2,001 of its 797,000 answers, and in none without the change.

That build is near its own limit at 60,000. The networks of its slowest machines are full, and its p50 was still rising when the run ended. So two rounds alone won't carry 100,000 here.

## Where it differs

- **It half recovers.** After the first dive, routers refuse 55 to 75% of the queries, and answer the others fairly cheaply. So it is kinder to 0.7 than the real machines were. Judge a cure by its own peak, and not by its gain over this.
  We suspect pipelines. A real gateway makes the reads that have queued on a connection one snapshot, and reads them again if they aren't. Here they only run and end together. Driving `huddle_redis::Connection` would test that.
- **A cold start is easier.** The real one collapsed before it had learned, at 20,000 to 30,000 offered. Here fan-out falls to 6 first.
- **Low rates are slower.** The p50 was 27 ms on 48 servers that had learned. Real clusters of 399 had 17 and 27. We haven't let the full size learn at a low rate.
- **Nearly all queues are in the network.** A real machine's two cores are shared, so its server would see more of the wait.
- **Code costs what its messages cost.** A faster look-up gains nothing here, and a slow loop loses nothing.
- There are no reading threads, TCP windows, lost packets, cold pages or wrong clocks. Only the items that the run uses are loaded, and ordered moves draw on a fiftieth of the catalogue.
- The slow cell, the dead leader, the dead zone and surges have run only on 24 servers. The shell's rule for refusals is a copy, so a change to `data_port.rs` must be repeated in `server.rs`. So is the gateways' shedding, in `shedding.rs`, which came after the figures here.

## What was tried

All but the last row had seed 1 and a library's router, which sheds its backlog, with no connections in front.

| prices of a packet and of a message, at servers; at gateways | peak | then, in each 2 or 3 s |
|---|---|---|
| 30 and 15; 30 and 15, with stalls of 9.5 ms | 40,700 | 15,700, 11,400, 12,700, 11,800, 15,500, when the run ended |
| 40 and 18; 24 and 11 | 39,600 | 23,300, 2,400, 22,000, 23,900, 29,900 |
| 22 and 30; 24 and 11, so that servers see the queue | 40,700 | 11,700 with 11,000 refusals a second, and then routers refused under half |
| 40 and 18; 24 and 11, with a gateway's options and 64 connections | 38,400 | 10,400, 6,700, 22,500, 16,000, 19,800, 26,400 |

The peak hardly depends on the prices. The first row looks best, but its requests were falling too, and its gateways' networks did more work than the real ones. We kept the prices that match the cores.
Our wrong guess was that the library's defaults are a gateway's. Mending that made the collapse deeper, but not steady.

## Speed

We didn't extend the harness or the fault simulation, since each keeps the whole world on one thread and has no prices. The run shares their folders and disks, `init`'s steps and the workloads.
It has a checker of its own, because the benchmark's goes by the order in which threads really run.

Threads run 1 ms apart, which is the least latency. With machines fixed to threads and the system's allocator, 48 servers took 10.2 s on four cores. Letting threads take each other's machines, with mimalloc, took 6.7 s and gave the same output.
We didn't time those two apart. The allocator had 15% of the first profile. What is left is flat, and mostly the product's own cache misses: the run's own functions have under a tenth.

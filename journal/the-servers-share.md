# Where does the servers' CPU go, and what do the slowest queries wait for?

**The problem.** [Beside Redis](runs/0.6-rival.md), the servers spent 607 to 1,747 µs on a query, though a gathered read alone costs about 130. At 4,000 queries a second the p99 was twice the rival's.

**The result.** Two changes took a quarter to a third off that p99, and a tenth to a fifth off the servers' CPU for `bazaar` on 399 servers. **Elsewhere neither the CPU nor the peak rate changed.**
We found no large waste: the time goes to wake-ups, and most of those are what a durable write takes.

## The account

These are closed loops at `50271ebf`, with 48 servers on five cores of a busy machine, under `perf record --call-graph dwarf`. Each column is one run.

| share of the servers' CPU, % | `tallow`: 775 µs a query | `bazaar`: 1,230 µs |
|---|---|---|
| reads and pings, from receiving to sending | 40 | 23 |
| of which finding and copying values | 12 | 7 |
| sleeping and waking | 18 | 17 |
| the node's turns, which log and apply | 17 | 23 |
| messages between servers | 13 | 17 |
| the log's thread | 10 | 16 |

The ledger has about 2%, and no other function of ours has 1%. By the wake-ups, **writes take about half,** at roughly 3 ms for a lone `SET`: some 13 of nodes' threads, and 20 of logs' threads. The rival saves nothing.

These are the messages for one query of `bazaar,scale=0.1,hours=1` on 150 servers, at 1,090 queries a second and a fan-out of 6. It woke nodes' threads 26 times.

| kind | a query | kind | a query |
|---|---|---|---|
| reads | 6.7 | Raft's entries, their answers, and word of what is applied | 3.2 |
| routers' pings | 4.4 | leaders' pings, and their answers | 3.0 |
| checks | 1.2 | **followers' evidence for the ledger** | **2.4** |
| pushed copies | 1.3 | revocations, their answers, and refills | 2.3 |
| signs | 0.8 | moves | 0.3 |
| commits | 0.2 | greetings, heartbeats and the time of day | 0.9 |

An idle server takes 4 ms a second, in 30 wake-ups. On 399 servers that is a tenth of the whole. Most is the leaders' pings, which set the time to notice a death, so we left it.

## What changed

**The first 16 reads that miss a revoked copy go on to its owner.** All used to wait at the holder, for the writer's disks. In `bazaar`'s profile, 3 of each 10 µs of serving were for reads that had waited.
Later reads still wait, since [a loud key's would swamp its owner](mirrors.md). Of a shared item, which hundreds may hold, only the first goes on. It costs about what the revocation did.
Such a read pays no rent, or it would buy the copy again. No answer depends on any of this: the owner is read as ever.

**A read that would wake the leader anyway goes there.** For each read that may buy a copy, a quiet follower took a turn, a timer and a message, and woke its leader.
The router now prefers the leader while that is under 20% busy. It does so only while bundles answer most of its keys, or scattered traffic would put every read on a third of the servers.

## What each variant gave

[A patch](runs/servers-share-variants.patch) has the switches and the script. On 32 quiet cores, the variants took turns of 250 ms on one cluster, 11 to 22 turns each. The traces had `scale=0.3,hours=3,seed=611`, with 64 clients and a gateway of 8 threads. No query failed, and no answer was wrong.
Waits are the gateway's own, in steps of 10%. A turn inherits the placement of the last. Variants that should be equal differ by 3% in rate and 0.3 in `bazaar`'s fan-out, and the host was least quiet for the first column.

| at 4,000 a second: servers' CPU in µs; p50, p99 in ms | `tallow`, 48 | `tallow`, 399 | `bazaar`, 48 | `bazaar`, 399 |
|---|---|---|---|---|
| every read waits for a refill | 1,086; 1.1, 3.8 | 1,375; 1.0, 3.5 | 1,456; 1.1, 4.6 | 2,886; 1.2, 9.1 |
| 2 go on | 1,129; 1.1, 2.9 | 1,331; 1.0, 2.6 | 1,461; 1.1, 3.8 | 2,842; 1.1, 6.8 |
| all go on | 1,099; 1.1, 2.6 | 1,490; 1.0, 2.6 | 1,490; 1.0, 3.2 | 2,900; 1.1, 7.5 |
| 16 go on, as in all later rows | 1,098; 1.1, 2.6 | 1,497; 1.0, 2.6 | 1,446; 1.0, 3.8 | 2,946; 1.1, 7.5 |
| **idle leaders first** | **1,062; 1.0, 2.6** | **1,404; 1.0, 2.6** | **1,395; 1.0, 3.2** | **2,338; 1.0, 6.8** |
| evidence at once, and then 20 ms apart | 1,102; 1.1, 2.6 | 1,391; 1.0, 2.6 | 1,419; 1.0, 3.2 | 2,872; 1.1, 7.5 |
| panels are pinged lazily from 2 overlapping operations, not 8; witnesses never | 946; 1.2, 2.9 | 1,350; 1.2, 2.6 | 1,357; 1.2, 3.2 | 2,845; 1.2, 8.2 |
| both are, from 2 | 863; 1.5, 2.6 | 1,245; 1.4, 2.9 | 1,224; 1.4, 3.2 | 2,638; 1.5, 6.8 |

| closed loop: thousand a second; servers' CPU; fan-out; p99 | `tallow`, 48 | `tallow`, 399 | `bazaar`, 48 | `bazaar`, 399 |
|---|---|---|---|---|
| every read waits | 17.1; 665; 1.36; 8.2 | 14.9; 1,067; 1.51; 11 | 14.3; 940; 3.0; 15 | 8.5; 2,120; 6.1; 21 |
| 2 go on | 17.4; 666; 1.41; 6.8 | 14.6; 1,086; 1.58; 11 | 14.1; 948; 3.3; 16 | 8.4; 2,143; 6.2; 24 |
| all go on | 16.5; 697; 1.43; 6.8 | 15.3; 1,029; 1.50; 7.5 | 14.0; 962; 3.6; 16 | 8.5; 2,103; 6.6; 19 |
| 16 go on | 17.5; 669; 1.42; 6.2 | 15.0; 1,077; 1.56; 8.2 | 14.1; 948; 3.4; 16 | 8.5; 2,110; 6.1; 21 |
| **idle leaders first** | **17.1; 677; 1.42; 6.8** | **14.8; 1,055; 1.63; 10** | **14.2; 935; 3.4; 15** | **9.0; 1,902; 6.5; 21** |
| evidence 20 ms apart | 17.5; 656; 1.42; 6.2 | 15.4; 1,015; 1.54; 8.2 | 14.4; 950; 3.4; 15 | 8.8; 2,028; 6.3; 19 |
| witnesses never lazily | 16.4; 706; 1.40; 7.5 | 14.8; 1,094; 1.56; 9.1 | 13.4; 1,028; 3.3; 15 | 7.9; 2,286; 6.3; 28 |
| both lazily from 2 | 17.6; 660; 1.41; 6.2 | 15.0; 1,066; 1.54; 9.1 | 14.5; 951; 3.3; 15 | 8.4; 2,151; 6.4; 21 |

**Not waiting costs fan-out:** 4 to 13% in the closed loops, and at most 4% at the fixed rate. `simulate` has no such visits, since its writes take no time.

**Lazier pings lost.** They took `tallow` on 48 servers from 8.7 pings a query to 4.0 or 3.2. But they add a round trip to the median, lower no p99, and raise no peak: they save CPU only while the gateway has some to spare.
Hundreds of quiet gateways on full servers might gain, and we didn't measure that. Slower evidence gained within the noise, and would delay bundles.

## What a copy costs

We measured it again with `scripts/copy_price.py`, at `50271ebf` on five busy cores. Every copy is announced there, which overstates it.

| options | a copy, µs | a move, µs | share |
|---|---|---|---|
| none: 5.6 keys of a set in each cell | 35, 18, 27 | 265, 276, 244 | 0.13, 0.07, 0.11 |
| `--rate 100` | 44, 40 | 551, 490 | 0.08, 0.08 |
| `--keys 13 --rate 700`: 0.8 in each, as on 399 servers | 65, 32, 59 | 674, 549, 622 | 0.10, 0.06, 0.10 |

**So the charge stays at a tenth.** The share depends on how many moves share a log entry, and [three single runs on a quiet machine](holding-bundles.md#what-a-copy-costs) gave 0.12 to 0.24. We didn't settle that difference.
Filling itself is no cheaper. In a profile, the leader's repeated look-ups came to about a tenth of the code for copies, which this script couldn't show.

## Wrong guesses, and what is left

- **That waits for refills held the closed loop back.** No rate rose without them.
- **That wide queries make the tail.** In `tallow` under 0.5% touch more than four servers, and the p99 is the same without them. In `bazaar` a tenth do, and without them the p99 would be 2.6 and 4.6 ms.
- `tallow`'s remaining 2.6 ms is unexplained. About three queries in ten take a second round trip, for a key that the bundle lacks.
- A quiet router still needs word from two servers of four cells for each query. Only a server that asked them on behalf of many routers could share that. It would need a new argument for safety, and wasn't built.

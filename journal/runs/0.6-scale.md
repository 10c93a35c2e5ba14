# Tallow's size, on separate machines

**The target was missed, and by far.** 399 servers and 400 gateways answered at most 107,000 queries a second, and then collapsed. They didn't hold even 60,000 for five minutes.
No wrong answer was seen. The machines were very noisy, but bare sockets carried the full rate on them, and Redis failed no read up to 45,000 a second. So the collapses are Huddle's own.

This is one cluster, of `9fd86525`, on 2027-01-08. **Each figure is of one run,** and [every step is kept](0.6-scale.txt).

| | aim | reached |
|---|---|---|
| queries; writes; moves a second, in the best 3 s | 300,000; 30,000; 50,000 | **107,000; 11,100; 20,000,** while 5% of reads failed |
| the same for five minutes, offered a fifth | | **38,900; 5,900; 10,400.** 37% of reads failed, and 5% of writes |
| its best 35 s | | 58,200; 6,000; 10,700. 3% of reads failed |
| p50; p99 there, in ms | a p99 of 62, which is twice a bare socket's at that rate | 34; **failures.** The p99 of the answered reads was 630 |
| fan-out; moves, copies and keyless messages a query, there | | 3.55; 0.18, 0.40 and 14.1 |
| the busiest server's items over the mean, there | | 2.4 |
| the p99 back within 5 s of each event | | **no** |
| wrong answers; confirmed writes lost | 0; 0 | 0; none among the 96% of items that were [read back in time](#what-was-checked) |
| the rate within that p99, over twemproxy's | 5 on `tallow`, and 2 on `bazaar` | **neither system met it at any rate** |
| items | 2 billion of 2 KB | 20 million of 256 bytes |

## The question

This was written before any machine was borrowed.

**Do 399 servers and 400 gateways hold 300,000 queries, 30,000 writes and 50,000 moves a second together, for five minutes and through faults?**
The aim is a p99 of 10 ms, or twice a bare socket's if that is more. It should be back within five seconds after a machine loses power, a zone is cut off,
a set turns loud, and the load doubles. Nothing confirmed may be lost. And within that p99, does Huddle hold five times the rate of Redis behind twemproxy on `tallow`, and twice on `bazaar`?

One machine can't answer that. [Its 32 cores are full at 15,000 queries a second](0.6-rival.md) on 399 servers, which is a twentieth of the rate, and it has one disk and no network.
[In 0.4](0.4-five-minutes.md) a query took about 4 ms of CPU on borrowed machines, so the full rates need 1,200 busy cores or more.

A rehearsal on 18 machines of eight cores comes first, at an eleventh of the size. It asks what their network carries and what a query and a move cost there,
and so which size of value and how few machines the large run can have.

## The machines

We asked for 599 virtual machines, and at most 500 were to be had. So 399 of three cores had a server each, and 100 of six had four gateways each, and the load.
That doubled each client's bytes, so we halved the values from the rehearsal's 512. We didn't try whether 512 would have done. The catalogue's size was limited by the benchmark's start, not by the disks.

Their hosts took away 12 to 18% of the CPU on average in the five minutes, and 50 to 70% of some machines'. The network's tunnel used nearly twice as much CPU as the servers did.

| bare sockets, with one request for each query | p50, ms | p90 | p99 |
|---|---|---|---|
| 60,000 a second | 3.1 | 11 | 31 |
| 300,000 a second | 2.8 | 9 | 163 to 415. Two clients' machines had nearly all of the slowest |

The cluster was founded, and its gateways were ready, in 9 s. It loaded 20 million items in 15 s. From nothing learned, fan-out fell from 51 to under 3 in 16 s.

## The first limit

The rate rose evenly to 300,000 in 36 s, with writes and ordered moves in proportion.

| offered | answered | p50; p99, ms | fan-out | fences that holders met | elections |
|---|---|---|---|---|---|
| 12,500 | all | 15; 77 | 2.5 | | |
| 37,500 | all | 19; 156 | 2.6 | | |
| 62,500 | 62,100 | 24; 1,196 | 2.9 | | |
| 87,500 | 85,000 | 34; failures | 2.9 | 0 | 0 |
| 112,500 | **107,000** | 87 | 3.3 | 0 | 0 |
| 137,500 | 85,600 | 708 | 4.6 | 5 | 0 |
| 162,500 | 25,000 | failures | 11 | **676** | 45 |
| 187,500 | 5,300 | | 56 | 314 | 104 |
| 262,500 | 81,500 | | 10 | 6 | 0 |
| 300,000 | **500** | | 59 | 679 | 110 |

**It is one cell, and above all its leader.** At 112,500 that leader sent 15,700 messages a second to other servers, and the median server 2,500. Its cell's servers had 4,000 to 6,300 visits a second each, and the median 970.
Its host took only 2% of its CPU. We didn't ask which key that was, but the best-seller fits: a quarter of all queries read it, most servers have a copy, and each of its 30 writes a second must revoke them all.
[Mirrors](../mirrors.md) limited a key's holders by its writes. Bundles have no such limit for the owner.

**Then it spreads.** In each collapse that we looked at, nearly every holder was fenced within 2 or 3 s. Up to a hundred elections followed, and fan-out rose to that of hashing, since the bundles were gone.
We think that the full leader takes its own backlog for its holders' silence, and fences them all after 200 ms. Each fence is then saved in every panel, and all copies are pushed again. The counters show that order, but we didn't trace it.

**This is not mended.** We would try a limit on an item's holders, and a limit on the fences that one leader may order.

Ordered moves reached 40,000 to 43,000 a second for 9 s, while most reads failed. 50,000 was not shown.

## Five minutes

We chose 60,000 a second, since the climb had failed under 1% there. That was too much: the cluster collapsed three times with no event, at seconds 32, 230 and 298.
Even between collapses 3 to 8% of reads failed. In the best 35 s, 99% of those were on seven clients' machines whose hosts took 39 to 70% of the CPU, and 88 of the 100 had none.

| second | event | what followed |
|---|---|---|
| 64 | A server's machine lost power, for 15 to 21 s. It also hosted the coordinator. | Nothing showed: 5% of reads failed before, and 4 to 5% after. It led no cell, so this was the easy case. |
| 109 to 140 | A zone was cut off, with its gateways. The cut took 12 s to reach all machines, and its healing 7 s. | The other zones' clients failed 75% of their reads for 10 s. Two more collapses came after the healing, and it was back by second 165. |
| 200 to 210 | The load doubled, just as a collapse was beginning. | It answered 20,000 a second, and 1,600 at worst. The p50 was back 2 s after, and the failures 6 s after. |
| 260 to 280 | One set took a third of the queries and writes. | 68% of all reads failed, and 20% of writes. There were hardly any fences, and the busiest server had 27 times the mean. It hadn't recovered when the next collapse came. |

## Beside Redis behind twemproxy

Redis had 133 shards, on machines of their own, with no replicas and no disk. Each client's machine had six proxies. The rate rose evenly for 16 s, and each entry is the p50; p99 in ms of 2 s.

| offered | `tallow`: Redis | Huddle | Huddle's worse run | `bazaar`: Redis | Huddle |
|---|---|---|---|---|---|
| 3,000 | 41; 116 | 27; 116 | | 29; 123 | 30; 208 |
| 9,000 | 77; 196 | 26; 165 | 30; 2% failed, at 7,000 | 73; 263 | 175; 3% failed |
| 21,000 | 131; 419 | 29; 165 | 32; 1% failed | 87; 279 | 208; 10% failed |
| 27,000 | 147; 352 | 29; 196 | | 156; 499 | 419; 13% failed |
| 33,000 | 147; 395 | 36; 373 | 69; 2% failed, at 35,000 | 123; 313 | 313; 16% failed |
| 45,000 | 248; 668 | 41; 1,424 | **67% failed,** at 49,000 | 147; 529 | 1,004; 29% failed |

In its better run Huddle kept a p99 of 200 ms to three times Redis's rate, with a fifth of its p50. In its worse run it kept that at no rate. **On `bazaar` it lost,** with a fan-out over 20.
Redis failed no read, and its peak wasn't found.

There was no time for three alternating runs. Huddle's worse run, which rose to 112,000, and its `bazaar` came just after the five minutes. The others came ten idle minutes later.
At these rates most of `bazaar`'s sets live for a few seconds.

## What was checked

Every value of every answer was checked for its key and for damage. **Its age was checked only if the same machine writes that item,** which is one in 100. This is no check of linearizability.

After the five minutes each machine read back all its items, against the writes that it had had confirmed. Seven machines gave up on 8,303 of the 200,000 reads, so 4% of the items weren't checked for age. None of the others was old.
A last read-back found all 20 million present and undamaged, but no longer knew their versions.

## What it cost

| in the best 35 s | cores | for a query | the largest one's own memory |
|---|---|---|---|
| servers | 120, and 380 with the tunnel and the kernel | 2.1 ms, and 6.5 | 142 MB |
| gateways | 77 | 1.3 ms | 60 MB |

[The sizing formula](../../docs/sizing.md) gave the servers 58 cores. At the end one gateway had 3.9 million hints in 16 MB, and 750,000 signs in 6 MB. A server had 500 to 1,300 connections.

## Repeating it

    T='builtin:tallow,scale=10,seed=9201,hours=3 --draw-part --value-bytes 256'
    scripts/machines.py --hosts 'db{}' --index I --dir /data/huddle --server-machines 399 --servers 399 --client-machines 100 --gateways 400 \
        'start huddle --move-budget 3300000' "load huddle $T" \
        "play huddle $T --rate 60000 --ramp 15 --seconds 320 --delay 10 --moves 10200 --scattered --together 10
         --surge 200+10 --loud 260+20 --read-back --whole-catalogue --lose 4"

The budget is the target's and a tenth more, for copies. Gateways had one thread, and 64 connections for reads. All else was default.
Ordered moves went in tens, which is cheaper than the target's single items. Idle paths of that network are slow to wake, so each machine sent its peers a datagram every 15 s.

We lost a quarter of the machines' time by leaving them idle, and the first runs of Redis because twemproxy lacked its log's folder. So the five minutes had no second try at a lower rate.

## The rehearsals

The first two had 144 cores each, and builds from before this round's [changes for overload](../overload.md). Unless a row says otherwise, they had 36 servers,
36 gateways, and `tallow` with 2 million items. Tallow's share for them is 27,000 queries a second. Every figure is of one short run.

| machines for servers; for clients | what differed | queries a second | p50; p99, ms |
|---|---|---|---|
| 9 of 8 cores; 9 of 8 | bare sockets, with 107 values of 2 KB in a reply | 27,000 | 440; 5,710 |
| | bare sockets, 512 bytes | 27,000 | 1.7; 6 |
| | Huddle, 512 bytes, with 8 connections to each gateway | 17,000 | 20; 110 |
| | the same, offered 27,000 | **3,000** | failures |
| 36 of 2 cores; 18 of 4 | bare sockets, 2 KB | 30,000 | 440; 2,526 |
| | bare sockets, 512 bytes | 27,000 | 2.3; 9 to 21 |
| | bare sockets, 1 byte | 330,000 | 6.2; 28 |
| | Huddle, 512 bytes, 64 connections to each gateway | 27,000 | 20; 98 to 110 |
| | the same, with Cubic in place of the machines' BBR | 27,000 | 22; 131 to 138 |
| | the same, with [pings paced](paced-pings.patch) at half of a usual read; at a whole one | 27,000; 23,000 | 19 to 26; 116 to 352. Failures |
| | 128 bytes | 27,000 | 16; 73 to 92 |
| | and 4,500 ordered moves a second, in tens; singly | 27,000 | 16; 75. 18; 87 |
| | 128 bytes, at a low rate | 3,000 | 7.1; 30 |
| | best-sellers written as often as at the full size; as usual | 20,000 | 24; 120. 14; 57 |
| 18 of 4 cores; 36 of 2 | 128 bytes, offered 27,000 | 14,000 to 25,000 | failures |

In the second rehearsal, gateways were made to act as hundreds would: they kept no copies and used no witnesses.

- **The network carries 512 bytes, and not 2 KB.** All of a machine's traffic passes one thread of a tunnel, however many cores it has.
  Seen from outside, the median machine used 92% of its cores when the servers' own count said 68%. So the large run gives each server a machine of three cores.
- **Every cell's first leader is in the same zone,** and stays there. So machines with several servers had only leaders or only followers, and the first kind were full early. Leaders have since been spread.
- **The first collapse came from pipelines.** If a query met a new write, all those behind it on its connection were read again, to keep their order. Each answer came to take 2.5 to 4 queries. That has since been mended.
- **Pacing the pings was a wrong guess.** There were 10 to 16 messages without keys for each query at low rates, and a busy gateway sends its pings only after the answer. Sending them early, at a bounded rate, gained nothing.
- **A loud set that is written took the whole cluster down to 12% of its rate.** Its holder turned slow, its keys went on to their owners, and fan-out rose from 1.6 to 9, of 12 cells.
- **One run reported 25,691 stale answers, by our own mistake.** A second `huddle bench` wrote the best-sellers. Versions count up from a process's start, and it had started 0.6 s before the others, so its newer values looked older.
  With the two started in the right order, there were none.

A third had most of those changes, and a real crowd: 108 servers and 70 gateways on 148 cores, at 10,000 queries a second. A doubling failed 427 reads and a loud set 246, and the p99 was back within 3 s of each.
We then tried bearing with slow holders: `SLOW_MIN` at 500 ms, and 32 times the price for a hedge of a bundle. No read failed, but the hosts were quieter too, and the loud set's fan-out hardly fell: 3.0 against 3.4. So that was left out.

**Our worst guess was that these rehearsals stood for the full size.** They had the target's load for each server, but an owner had at most 108 holders, and not 399.

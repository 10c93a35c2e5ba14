# Tallow's size, on separate machines

## The question

This was written before any machine was borrowed.

**Do 399 servers and 400 gateways hold 300,000 queries, 30,000 writes and 50,000 moves a second together, for five minutes and through faults?**
The aim is a p99 of 10 ms, or twice a bare socket's if that is more. It should be back within five seconds after a machine loses power, a zone is cut off,
a set turns loud, and the load doubles. Nothing confirmed may be lost. And within that p99, does Huddle hold five times the rate of Redis behind twemproxy on `tallow`, and twice on `bazaar`?

One machine can't answer that. [Its 32 cores are full at 15,000 queries a second](0.6-rival.md) on 399 servers, which is a twentieth of the rate, and it has one disk and no network.
[In 0.4](0.4-five-minutes.md) a query took about 4 ms of CPU on borrowed machines, so the full rates need 1,200 busy cores or more.

A rehearsal on 18 machines of eight cores comes first, at an eleventh of the size. It asks what their network carries and what a query and a move cost there,
and so which size of value and how few machines the large run can have.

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
- **Every cell's first leader is in the same zone,** and stays there. So machines with several servers had only leaders or only followers, and the first kind were full early.
- **The first collapse came from pipelines.** If a query met a new write, all those behind it on its connection were read again, to keep their order. Each answer came to take 2.5 to 4 queries. That has since been mended.
- **Pacing the pings was a wrong guess.** There were 10 to 16 messages without keys for each query at low rates, and a busy gateway sends its pings only after the answer. Sending them early, at a bounded rate, gained nothing.
- **A loud set that is written took the whole cluster down to 12% of its rate.** Its holder turned slow, its keys went on to their owners, and fan-out rose from 1.6 to 9, of 12 cells.
- **One run reported 25,691 stale answers, by our own mistake.** A second `huddle bench` wrote the best-sellers. Versions count up from a process's start, and it had started 0.6 s before the others, so its newer values looked older.
  With the two started in the right order, there were none.

A third had most of those changes, and a real crowd: 108 servers and 70 gateways on 148 cores, at 10,000 queries a second. A doubling failed 427 reads and a loud set 246, and the p99 was back within 3 s of each.
We then tried bearing with slow holders: `SLOW_MIN` at 500 ms, and 32 times the price for a hedge of a bundle. No read failed, but the hosts were quieter too, and the loud set's fan-out hardly fell: 3.0 against 3.4. So that was left out.

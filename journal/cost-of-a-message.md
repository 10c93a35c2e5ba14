# Where does a query's CPU go, and how cheap can one more visit be?

**The problem.** On `tallow`, 48 servers spent 680 µs on a query of one or two visits, where Redis spent 400 on sixteen. The aim was 8 µs for each further visit.
**That isn't reached, and a bare server doesn't reach it here either,** unless visits share a wake-up.

Unless it says otherwise, each figure is from six cores of a busy virtual machine, with 48 servers, routers that trust clocks, and no link-time optimisation.
Variants ran at the same time, so that noise cost them alike. Even so, differences under 5% mean nothing. Shares are from `perf record -g`, with frame pointers.

## The account

This is one closed-loop run of `builtin:tallow,scale=0.3,hours=3` at `fa736842`, before bundles. A query made 2.4 requests, 1.3 messages between servers, 16 packets and 4.3 wake-ups of servers' threads.

| | µs a query | of which |
|---|---|---|
| servers | 565 | finding and copying values 103; the rest of a read 67; writing the reply 67; the node's turns 68; the log's thread 65; `malloc` 52; sleeping and waking 44; short sends and all receives 34; the ledger 20; the table's thread 19 |
| gateway | 258 | writing to the client 61; receiving 33; sending requests 31; the router 59; RESP 25; `malloc` 18; sleeping 7 |
| load generator | 102 | |

**The gateway sets the closed-loop rate.** Beside twemproxy, each has eight threads. On 32 cores ours were 85% busy, and the proxies 98%. Twice their rate needs a gateway of about 190 µs there, whatever the servers spend.

**Writes and moves take about a third of the servers' time,** though there is one write to ten queries. Each log entry wakes six threads, most of them several times.

## The roofline of a small visit

Each query asks 16 cells for 7 values of 100 bytes (`builtin:random,scale=0.03`, with `--placement hash`). The bare server is a loop of `epoll_wait`, `recv` and `send` in C, in 48 processes, and looks nothing up.

| µs of a server's CPU for a visit | bare, three runs | Huddle at `fa736842` |
|---|---|---|
| about 500 queries a second: each visit wakes a server | 24 to 26 | 77 to 80; 75 with link-time optimisation |
| a closed loop | 13, with one client | 21, with four visits to a wake-up |

Of the 80 µs, system calls are 27%, tokio 13%, the store 13%, the node's timers and heartbeats 10%, and `malloc` 4%. No function of ours has 3%.
**The time seems to go to fetching code and data that have left the cache.** When each process had its own copy of the program's code, so that none was shared in the caches, visits cost 35% more.
A request also costs its sender about 13 µs, mostly to wake another core. So fewer messages gain more than cheaper ones.

## What changed

Shares of the servers' profile, before and after, in one pair of runs each. The large reads are of 55 values, on six servers.

| change | small visits | large reads |
|---|---|---|
| One small read in 16 is noted for packing | 1.6% to 0.3% | |
| The location cache is a flat table, and is prefetched | 1.7% to 1.6% | 6.9% to 4.0% |
| After 65,536 keys without a miss, `mincore` is called once in 20 ms | no gain: too few keys | 5.7% to 3.2% |
| Joint writes are looked up from the latest change down, and only while that can matter | 1.3% to 1.0% | 2.1% to 1.3% |
| Reads advance only a leader, and once in 32 where it was 8 | 14.8% to 11.6% | 6.7% to 4.2% |
| **all of them, in CPU time** | **4.5% less** | **no change** |

So their sum is within the noise. Some of the waiting for memory has only moved to the next function.

**A thread keeps four spare buffers for reading, where it kept one** (`net/src/spare_buffers.rs`). A busy gateway had always lent that one out, so the kernel copied most replies into cold or unmapped memory.
Beside an unchanged gateway, one with it spent 3, 4, 7, 9, 14 and 15% less. Eight spares gained about 2% more, which we didn't buy with 2 MB a thread.

## 400 gateways

These are two alternating runs at `80efdd94`, with bundles and the default options. No query failed.

    scripts/many_gateways.py --trace builtin:tallow,scale=0.1,hours=3 --rate 600 --threads 1 --clients 400 --warmup 16

| gateways | servers' CPU, µs a query | fan-out | messages without keys | p99, ms |
|---|---|---|---|---|
| 12 | 2,597; 2,473 | 1.38; 1.43 | 20 | 4.1; 7.4 |
| 400 | 2,926; 2,608 | 1.32; 1.32 | 19 | 24; 13 |

That is 1.13 and 1.05 times, against an aim of 1.3, and bundles have made the fan-out alike. **But the rate flatters it:** even the 12 were too quiet to share their pings and checks.
At 8,000 a second on 32 contended cores, 12 gateways needed 10 and 14 such messages, and 1,221 and 1,496 µs; a third run fell behind. There, [400 answered nothing](bugs/75-starved-gateways.md#in-06), so we have no ratio.
A quiet router's messages without keys are the next thing to cut.

## What gained nothing

| tried | result |
|---|---|
| huge pages for the heap | 10% less CPU in an overloaded run, and then 6% more in a sound one |
| mimalloc; with huge pages; jemalloc with them | servers 1% more, gateways 1 to 7% less; 4 to 7% less; 4% less |
| no fast bins in glibc's allocator | gateways 1 to 2% more |
| Reno in place of BBR | no change |
| a busy router yields before it begins queries, so that their visits share writes | 5 to 6% more, in three runs of `tallow`. Two gathered queries seldom need one server |
| not asking TCP for its room | no gain in three runs |

## What we didn't build

- **A loop of our own for the data port.** It could save tokio's 13% of a cold visit, and about 5% of a warm one. A read already takes one wake-up and three system calls, on one thread.
- **A profile-guided build.** It should suit cold code best, and gained 7 to 11% on 0.3. But a plain build would need a stored profile, which each change outdates.
- **One connection to a server for all of a gateway's threads.** Each request and reply would then cross threads, and a wake-up costs more than an idle socket.
- **`splice` at the gateway.** Its two copies and their pages are about a sixth of its time. Values would have to wait in pipes until their query may be answered.
- **Telling followers later what has been applied,** and keeping a leader's unsynced entries from its log's thread. Each would save wake-ups for every write. The first holds up readers, and the second gives up a copy that outlasts the process.

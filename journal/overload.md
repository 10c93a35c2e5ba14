# How do gateways and routers stay useful when they are offered too much?

**The problem.** In 0.3 a gateway at 70% of its capacity answered almost nothing after one leader was killed, or after a pause of a
second, and it didn't recover while the load went on. [A full network](full-network.md) did the same. We saw two states. In one, every
request was late, so each was hedged again and again, 35 times a query. In the other the gateway was idle: commands and later replies
had filled its buffers, so the values that each connection needed first were fetched, dropped and fetched again.

## What we built

| part | rule | where |
|---|---|---|
| a limit on bytes in flight | cut when the median query takes 20 ms longer than unloaded; other queries wait, untouched | `crates/router/src/overload/limit.rs` |
| a budget | one hedge, and one look-up at a home, for 20 replies; 64 can be saved up | `crates/router/src/overload/budget.rs` |
| retries | a server that has refused a read may owe only four, and one more for each that it serves | `crates/router/src/server.rs` |
| turns | a connection with a backlog gets one query at a time when many are busy | `crates/gateway/src/connection/parsing.rs` |
| shedding | once senders are 0.6 s ahead, reads that are 0.1 s behind are refused for 5 s | `crates/gateway/src/connection/backlog.rs` |
| memory | reading ahead stops at a quarter of the budget, and piling up replies at a half | `crates/gateway/src/memory_budget.rs` |

The server is unchanged. It already refused reads that had waited 100 ms, and gave its peers' messages their turn. The limit keeps its queue shorter than that.

## Whom to refuse

A backlog must be dropped, or it outlasts the surge: six seconds at five times capacity take 80 s to work off at 70%. But a deep
pipeline or 1,500 waiting clients also make a long queue, and Redis answers those.

| option | what is wrong with it |
|---|---|
| refuse what has waited long, as CoDel does | refuses a deep pipeline, and a closed loop of 1,500, whose queries wait 0.4 s |
| serve the newest first | a connection's replies must come in order, and a closed loop's oldest clients would starve |
| never refuse; only stop reading | the backlog moves into the clients, and is as long |
| **refuse what its own sender has left far behind** | a few endless streams look like one bulk job, so they are only slowed |

Only the last was built. A client that waits for replies never gets ahead, whatever the wait, unless [a slow link](bugs/154-slow-pipeline-is-shed.md) spreads its pipeline out. A spell of shedding ends after 5 s by itself, because
users who share one connection and retry at once would otherwise keep it going. Writes are never shed: a refused write in the middle of a bulk load is worse than a
slow one, and a writer that waits for each reply can't be told from one that doesn't. The figures show what that costs.

## Figures

    sudo taskset -c 0-7 scripts/overload.py gateway servers network faults crowd [--workload bazaar] [--library]

At `f5e7d13`, three runs each, with four or more clusters side by side on one machine of 32 virtual cores. No answer was wrong.
The aims are 80% of capacity during a surge, and the p99 back within 2 s. **Bold figures miss them.**
Capacity comes from a closed loop, which can understate it; hence the shares above 100.

| the limit | clients | workload | % of capacity at 2 times | at 5 times | seconds until the p99 is back, after each |
|---|---|---|---|---|---|
| gateway | gateway | `tallow` | **67, 68, 59** | **50, 48, 43** | 1, 1, **3**; 2, 2, **3** |
| | the same, alone on the machine | `tallow` | 83, 84, **68** | **66, 70, 45** | 2, 2, 2; 1, 1, **3** |
| | gateway | `bazaar` | **78, 78, 75** | **45, 44, 44** | 1, 1, 1; 2, 2, 2 |
| all cores | library | `tallow` | 89, 82, 98 | **72, 63, 76** | 2, 1, 2; 2, 2, 2 |
| | library | `bazaar` | 128, 115, 125 | 120, 94, 122 | 1, 1, 1; 1, 1, 1 |
| servers | gateway | `tallow` | 83, **72, 69** | **48, 49, 47** | **over 5, 4, 3**; **3**, 2, 2 |
| | gateway | `bazaar` | **76, 74**, 81 | **62, 66, 71** | 2, 1, 1; 2, 1, 1 |
| | library | `tallow` | **60**, 86, **55** | **41, 69, 42** | 2, 1, 1; **over 5**, 1, 2 |
| | library | `bazaar` | 110, 129, 91 | 85, 83, 90 | 2, 2, 2; 2, **3**, 2 |
| network | gateway | `tallow` | 107, 104, 104 | 97, 94, 94 | 2, 2, 2; 2, 2, 2 |
| | gateway | `bazaar` | 113, 116, 115 | 104, 107, 106 | 1, 1, 1; 2, 2, 2 |
| | library | `tallow` | 84, 82, 83 | **78, 78, 78** | 2, 2, 2; 2, **3, 3** |
| | library | `bazaar` | 99, 100, 101 | 101, 104, 105 | 2, 1, 2; **3, 3, 3** |

A gateway held at most 152 MiB. The library's process held up to 917 MiB, with 12 routers and the benchmark's own records.
There were **three elections**, all with the library on `tallow` and a full network. There, two queries from each of 24 routers overflow the queue of 1 MB, and packets are lost.

| at 70% of capacity | reads failed | longest read | p99 back within 2 s |
|---|---|---|---|
| the busiest leader is paused, cut off or killed: 36 times | none | 30 to 221 ms in 31; **0.67 to 0.75 s in five** | 34 times |
| the gateway is paused for 1 s: six times | 1,700 to 2,800 are refused | 1.8 s | five times |

A closed loop of 1,500 clients got 96, 102 and 97% of what 100 got on `tallow`, and **87**, 92 and **87%** on `bazaar`, with no error.

**What is missed, and why.**
- *A full gateway at five times.* We tried two ways of refusing, and the cheaper one didn't move this figure much. A profile gives refusals about a tenth of the gateway's time.
  It also serves five times the writes, fan-out rises by up to a half, and busy neighbours slow it. We didn't measure these apart.
- *Full servers.* Every write is still accepted, and we believe that at five times they take most of the servers' time. Shedding writes was not tried.
- *Reads of 0.7 s.* In the one case that we traced, all had been sent on to the leader, as a key with a pending write is. They wait for the election.
- *The peak without trouble* was to fall by at most 3%. Against 0.3, [a gateway of four threads **misses that**](#the-peak-without-trouble), though not because of admission.
  In closed loops on `tallow`, `dc547c7` against its parent changed the library's rate
  by +2, -2 and +4%, and a gateway's by **-19, -11** and -2%. At `f5e7d13`, with the limit against without, they changed by +2, 0 and +5%, and by -9, +9 and +2%.
  So single runs of a gateway differ by a tenth. A profile gives admission 0.5% of its time.

## The peak without trouble

One gateway, 12 servers and 100 clients in a closed loop, each part on its own cores of a quiet machine. `OLD` is 0.3 (`a543db7`).
Both were built with `CARGO_PROFILE_RELEASE_LTO=off`, and ran in turn. No answer was wrong, and there was no error.

    TMPDIR=/dev/shm scripts/gateway_peak.py --program OLD --bench OLD     # then --program NEW, three times over

| workload, gateway threads | build | queries a second | median against 0.3 | fan-out | gateway's µs a query | its cores busy |
|---|---|---|---|---|---|---|
| `steady`, 1 | 0.3 | 4,566, 4,293, 4,448 | | 1.0 | 219 to 233 | 100% |
| | `3a4cbcd` | 5,236, 4,349, 4,491 | +1% | 0.7 to 1.0 | 191 to 230 | 100% |
| `tallow`, 1 | 0.3 | 4,148, 3,725, 3,717 | | 1.5 to 1.9 | 241 to 268 | 100% |
| | `3a4cbcd` | 3,956, 3,648, 4,274 | +6% | 1.5 to 1.6 | 233 to 274 | 100% |
| `tallow`, 4 | 0.3 | 13,223, 13,806, 13,284 | | 3.2 to 3.3 | 289 to 302 | 100% |
| | `3a4cbcd` | **12,232, 10,538, 10,589** | **-20%** | 1.6 to 1.8 | 290 to 329 | 86 to 89% |

With one thread the builds are level, but runs differ by over a tenth, so a loss of 3% can't be ruled out. With four, 0.4 answers a fifth less,
while its servers are 35% busy and 0.3's are 62 to 66%.

**The slow log was one cost, and is mended.** A full gateway finds nearly every chunk slow, and each entry took about 40 allocations. A profile showed the
allocator's share up by nearly 3% of the gateway's time, and 0.6 to 0.9% for counting loudness. Entries now become replies only when they are read.
Before that (`75cd8f0`), in an earlier sitting, the three cases differed from 0.3's runs by +5, -9 and -8%; by -5, -21 and +2%; and by -17, -28 and -24%.

**The larger cost is that threads sleep on the lock on copies,** which was [mended later](copies-lock.md). A profile of CPU time hides it. In one run each, the gateway was 99% busy
with `--gateway-arg=--copies=0` (12,753 a second), but still under 90% with two spare cores or with 400 clients. We then had `Common::copies` try the lock 500 times,
with eight spin hints between tries, before it sleeps. In turn with `3a4cbcd`, with `--warmup 7 --seconds 7` and 0.4's `--bench`:

| `tallow`, 4 threads | queries a second | its cores busy |
|---|---|---|
| sleep | 10,988, 12,898, 11,723 | 86 to 89% |
| spin first | 12,873, 12,852, 13,042 | 98 to 99% |

That is `e8c87c4`, and was taken out again. It is untested with eight threads, or with more threads than cores, where spinning may hurt.

## Wrong guesses

- **That a refusal is cheap.** Parsing an `MGET` of 100 keys into a step and naming its keys cost a tenth of answering it. At five times its
  capacity a gateway answered half (`dc547c7`). Multi-gets are now refused straight from the input, which a profile puts at about a quarter of that.
- **That a late query should stop counting toward the limit,** so that a dead cell holds up nothing else. When all are late, that admits a whole new limit's
  worth four times a second. In the simulation 36 of 200 surges failed, some with 4% answered. Now it stops counting only if a later query has overtaken it, or it can send nothing.
- **That the limit could rest at 4 MiB.** At five times capacity the queue grows four times as fast as news of it returns, and the first moments caused
  elections. It now rests at three times what is used, and doubles in each round trip that meets no queue.
- **That long latencies are always a queue.** With the target held under 100 ms, routers with distant servers stayed at two queries for ever.
  The unloaded latency of a round trip may now rise, but only while the router runs at most two queries, and only to 100 ms or twice the lowest ever seen.
  Beyond 170 ms a router still ran only two queries at a time, which became [bug 377](bugs/377-distance-passes-for-a-queue.md).
- **That 5% of hedges is harmless.** The late requests are the large ones, and 24 routers each also had 50 hedges a second for free. A full network
  answered 62% of its capacity. With 5 a second, eight times the price while queries wait, and a lower floor for the limit, it answered 78%.
- **That a sender who stops has no more lag.** Its last 0.6 s were then all served, which at five times capacity took over 5 s. Once a sender has been refused, its backlog ages by the clock.

A queue delay of 50 ms in place of 20 was no better or worse than the noise between runs. In the simulation, 40 ms caused twice as many elections.

## The simulation

One seed in 40 ends with a surge of two or five times what a limited network, or limited servers, can take (`checks/fault-sim/src/surge.rs`). It must answer 80% of
its capacity meanwhile, hold no election, and answer every query two seconds later. All of 900 do. The planted bug `AdmitEverything` is caught.

    cargo run --profile checked -p huddle-fault-sim -- --surges --seeds 900

It has no gateway, no loss of packets, and no moves or writes during the surge.

## In 0.6: what made a busy cluster's queries dearer

We offered too much to small clusters, and read each second's CPU time and counters, for one query. The machine was shared, and its load
average ran from 30 to 340. **Each figure is of one run, unless several are given,** so trust only large differences. No answer was wrong.

### One gateway

Capacity is that of a closed loop. The load was 0.6 of it, with two surges of 6 s. Each row has the changes above it too.

| the limit | change | reads answered at 2 times, % | at 5 times | seconds until reads stop failing, after each |
|---|---|---|---|---|
| one gateway thread; 12 servers, `tallow`, 2 KB | none | 49 | 38 | 1; 5 |
| | 1 to 3 | 59 | 48 | 1; 2 |
| | 4, and turns a quarter as long, which weren't kept | 61 | 43 | 1; 1 |
| | 5 | 74 | 59 | 1; 1 |
| 48 servers and a gateway on two cores; `bazaar`, 512 B | none | 16 | 1 | 3; 5 |
| | 1 to 3 | 26 | 7 | 0; 5 |
| | 4 and 5 | 57 | 27 | 1; 1 |

1. **A backlog was read more than once:** on separate machines, up to four times. A connection runs several queries side by side. If one meets a write, the later ones go again, to keep their order.
   That is likelier the longer they take. A connection now reads ahead only as far as has lately paid (`crates/redis/src/connection/sizes.rs`). Routers' queries fell here from up to 1.5 for each answer to about 1.
2. **`HUDDLE.FETCH` didn't count toward a turn.** So 150 were parsed at once, and could then no longer be refused. Queries waiting in the router fell from about 1,000 to 140.
3. **A holder that was three times slower than the median was passed over,** for up to 16 owners. While a queue holds queries back, it must now take 100 ms. Fan-out at twice the capacity fell from 8.3 to 4.4, together with 1 and 2.
4. **One old read in 16 was answered,** so slow servers also slowed the refusing. It is one in 64.
5. **Witnesses failed behind a queue.** A write came between an answer and its witness in 9 to 30% of queries, which were then fetched again. Such a router now asks for checks, and 1% are.

**The aim of 85% is missed, for reads.** Every write was applied, and with those the last rows answered 86 and 99% of the capacity in commands, and 81 and 105%.
On `bazaar`, a lone write cost the servers 1.5 ms and a query 0.8 ms, so five times the writes more than fill them. Only refusing writes could reach the aim. We didn't: a refused `DEL` leaves a cache stale.
Two costs still grow with the load. A sixth to a third of queries ask again to be a snapshot. And a short backlog of writes becomes one commit across cells, with up to twice the log entries, and locks that readers wait for.

**Making backlogs of writes take turns failed.** While reads were being refused, each waited up to 0.75 s, so that commits would be larger. But with 16 cells, 20 writes still take more entries than one by one.
It answered 17% of reads at twice the capacity, against 23%, and 14 and 2% at five times, against 1%. Writes took 1 to 2 s, against 0.3.

| `checks/faults/overload.py`, % at twice the capacity | before | after |
|---|---|---|
| `gateway_surge` | 37, and not recovered after 14 s; another run was void | **68,** recovered after 1 s |
| `server_surge` | 35 and 81 | 102, recovered at once, though it stumbled again 12 s later |

### Hundreds of gateways

48 servers and 200 cold gateways of two threads shared five cores, and were offered 2,000 queries a second of `tallow`. That about fills those cores once the sets have gathered.

Gateways used to back off once most cells took 250 ms. That took seconds to notice, and elections had begun by then. Waiting was dear too: gateways used four cores on sweeps, hedges, pings and connections, while they answered nothing.

| rule (`crates/router/src/overload/starvation.rs`) | answered in the first 24 s, of 48,000 | first 2 s with 90% answered begin at, s |
|---|---|---|
| before | 2,500; and 1 in the first 12 s of another run | never |
| sample every answer and handshake; pace all requests once the median queues for 50 ms | 31,000 | 4 |
| and nothing is late before 0.5 s meanwhile | 36,000 | 4 |
| begin only at a median of 250 ms, lest distance pass for a queue | **7,900** | never |
| **begin at 50 ms, if two servers also took 250 ms** | 36,000 and 22,000 | 6 and 6 |

The median misleads on shared cores: most servers answer within 100 ms while a few take a second. Judging samples that include requests from before the last cut was worse too, in one run of two.

After the sets had gathered, any stumble could still halve the rate for many seconds, since slow holders' reads went to all their owners. On separate machines, one loud set did that to a whole cluster.
So such *detours* now have a budget (`crates/router/src/holders.rs`), a server's refusal counts as a jam, and a starved cluster is paced by its slowest quarter. We measured those three only together, and against that worse way of sampling.
Offered 5,000 a second for 6 s, it answered 670 a second, against 240. In the next 16 s it answered 1,660, against 960. **That is still a third of its capacity,** and a few reads were refused until the end.

### 354 cold servers on four cores

With 141 gateways, they were offered 900 queries a second for 36 s, and then 150 for 15 s. Idle, such servers take about a fifth of those cores.

| | answered in all | seconds with next to none | a second, at the end |
|---|---|---|---|
| before | 870 | 15 | 30 |
| now | 1,980 and 1,450 | 15 and 15 | 55 and 73 |
| now, with `--bundle-memory 0` | 2,080 | the first 3 | 77 |

**With bundles it still collapses once.** At some moment 15,000 connections a second are opened, the servers' links to each other double, and elections follow. Gateways have stopped asking by then, and it ends by itself.
Every leader may come to have a link to every holder, and nothing paces their opening. We didn't trace what sets it off.

### A thousand servers, and 400 gateways

    TMPDIR=/dev/shm taskset -c 0-15 scripts/thousand.py --rows tenth --scale 0.2 --seconds 120 [--no-bundles]

They start cold, with 40 gateways and 1,500 queries a second. After 60 s, 100 servers of different cells are killed. No answer was wrong.

| | queries answered a second, in steps of 10 s | failed writes; reads back that failed |
|---|---|---|
| `46fed098` | 281, 841, 1,498, 1,500, 1,500, 1,500; **44, 0, 0, 0, 0, 0** | **8,754; 64** |
| a slightly earlier build, on a busier machine | **40, 30, 0, 0, 0, 0; 0, 0, 175, 950, 31, 0** | **9,863; 35** |
| `46fed098`, without bundles | 329, 547, 899, 1,259, 1,309, 1,440; 1,494, 1,500, 1,500, 1,500, 1,500, 1,500 | 0; 0 |

With bundles, the first run had a fan-out of 2.2 and a p99 of 8 to 32 ms before the deaths. Without, the run ended at about 3.1 and 7 ms. But its reads took up to 23 s on the way, since a gateway with one busy connection refuses none for their age.

**With bundles, it doesn't survive.** We suspect fences, from the code alone (`ask_panels` in `crates/copies/src/grantor/fencing.rs`). Every owner asks every panel to save each dead holder's fence: up to 333 × 83 × 100 messages.
It then asks all four cells of each silent panel four times a second, and holders that this makes late are fenced in turn. One needless fence may likewise start the collapse of 354 servers. Not tried: a bound on each owner's repeats, or letting the heralds ask for all.

    TMPDIR=/dev/shm taskset -c 0-15 scripts/many_gateways.py --rate 4000

| gateways, at `46fed098` | answered a second | fan-out | servers' CPU for an answer, µs | gateways' | p99, ms |
|---|---|---|---|---|---|
| 12 | 3,999 | 1.39 | 1,600 | 720 | 18 |
| 400 | **711** | 5.75 | 6,100 | 6,000 | most failed |

Twelve gateways took nine of the 16 cores. The 400 were overloaded, so this doesn't show what they cost a sound cluster.

## What servers should measure

**Most of this design [has since been built](measured-waits.md).** Bugs [314](bugs/314-paused-leader-sheds-sound-reads.md), [377](bugs/377-distance-passes-for-a-queue.md) and the light loads of [125](bugs/125-goodput-falls-in-a-surge.md)
each took another delay for a queue. Each got a plain fix, so there are now more rules that go by delay, and not fewer.

1. Each reply says how long its request waited before the server looked at it. Today's `load` is an average over a second, which is too slow to steer by.
2. A read that is refused for a lock or for its leader gets a refusal of its own. Today `Refusal::Overloaded` means those too.
3. Each cell has one window, which that wait drives. Queries and commits both count in it. Commits already [wait for their cell unsent](bugs/315-burst-ends-unknown.md), but under a fixed bound.
   A window below one request becomes a pause between requests, which would replace `starvation.rs`.
4. A gateway sheds only while a window, its memory or its own thread is full. It then refuses old writes too, except deletes. In `bazaar`, [five times the writes alone](#one-gateway) fill the servers.

What stands in its way:

- No server sees a queue in the network, so [a full network](full-network.md) still needs a limit that goes by delay.
- A starved server's requests wait in its sockets, so the wait must begin at the kernel's time of arrival.
- The scripted tests in `crowds.rs` and `surging.rs` play a queue as a fixed delay, and in the traces that we read, simulated servers reported a full load throughout. Both need a model of the wait first.
- It doesn't cure [bug 154](bugs/154-slow-pipeline-is-shed.md), whose gateway really is behind.

# Can servers decide what to refuse?

**Each server has a *cutoff*, work has a *rank* that falls with its age, and what is over a cutoff waits in its router.** That has replaced the routers' windows, pacing and debts.
**It passes the simulation's surges, and real processes recover. But they [miss their share of the peak](#shedding-beside-a-short-queue), and the full size [misses too](#where-it-misses).**

**The problem.** Routers guessed at overload from delays, with [windows](measured-waits.md), [a limit and pacing](overload.md). One of hundreds sends each server a few requests a second,
which is too few to steer by. Offered twice its peak, a cluster whose servers were full answered under half of it, and took many seconds to come back.

## The design

| rule | where, under `crates/` |
|---|---|
| A rank is in milliseconds: 100 times the logarithm of a random number from 0 to 1 times the servers that a step asks, less the operation's age. A query that has had an answer counts as 250 ms older, until its third round. | `wire/src/read/cutoff.rs`, `router/src/overload/cutoffs.rs` |
| A cutoff moves at a speed that goes by the mean wait's distance from 20 ms, or from 50 for commits. A queue of under ten requests is no overload. | `node/src/cutoff` |
| The wait includes any extra time on the way that the last eight connections all had. That is the queue in the machine's network. | there |
| A server refuses a read that is over its cutoff only if it has waited 40 ms. | there, and `server/src/data_port.rs` |
| A router's belief falls at once, and rises at 2 ms a millisecond. Without news it rises too, until one request tries the server. | `router/src/overload/cutoffs.rs` |
| An operation stays unsent while it is over a cutoff. It is refused at once if it can't begin within two thirds of its deadline. | `unsent.rs` there |
| A read goes to a replica whose cutoff is up to 300 ms too low, with a chance that falls with that gap. | `router/src/health/cluster.rs` |
| A query goes round a holder that is only busy if all the owners have room for it as new work. | `router/src/operation/query/ranking.rs` |
| No request is late before twice the time that its cell's fastest replica last took. | `router/src/health/cluster.rs` |
| The limit on bytes goes by each query's *fastest* request. Queries that need a server with a queue have a second allowance, and the limit doesn't grow while most meet one. | `router/src/overload/{limit,admission}.rs` |
| A gateway counts its servers as full only while a third of its operations wait for cutoffs. It sheds only the lag since it last had room. | `admission.rs` there, `gateway/src/backlog.rs` |
| A leader whose cutoff holds narrow reads back slows its moves, and pushes 800 copies a second at most. | `cell/src/moves/backpressure.rs` |

Since ranks fall with age, a cutoff that stands still is a toll of waiting, and lets all work through in the end. So the queue is one line over all routers, and no wide query starves ([bug 433](bugs/433-wide-requests-starve.md)).
The rate that passes is the offered rate times one less the cutoff's speed of fall, which is why the wait sets that speed.

## Why the first build was replaced

[The first build](#the-first-build) drew each waiting operation's rank anew every 20 ms.

- **That is a lottery.** Waits have no bound, and are in proportion to the width, so wide queries starve behind a closed loop of narrow ones. We argued this, and didn't measure it.
- **No server saw a full network,** and at the large run's own prices that is what fills.
- **A server that is starved of CPU by others** would have cut its reads to nothing, however few they were.
- **A connection that never caught up had all its reads refused as old,** though its queue was short.
- **Commits that waited for a cutoff outlived a change of generation,** which ends all others.
- **The large run's gateways shed nothing,** so a surge's backlog outlasted it whatever the control did. They now shed as real ones do (`checks/large-run/src/shedding.rs`). So its figures can't be compared with the earlier ones.

## What was traced

Most rows are of `huddle-fault-sim --surges --first 1000 --seeds 100`, which demands 80% of the capacity, and prompt answers 2 s afterwards. Each has the changes above it too.

| what we saw | the change | surges that then missed, of 100 |
|---|---|---|
| | ranks that age; a belief that ends after 1 s | 5 |
| A router's share for one cell filled with old queries, new ones were turned away, and the server idled in the gap. | The highest first rank is turned away. | 5 |
| A belief's end let a whole backlog through at once. Those queries then couldn't be shed, and their age drove the cutoff down. | Beliefs rise gradually, and a query that has only been refused is shed. | **8** |
| A replica whose cutoff had dived stayed idle for the half second of that belief. | A belief lasts in proportion to the number of routers. | 5 of 7 hard seeds |
| All reads went to the replica with the highest cutoff, which filled while the others idled. | the tolerance of 300 ms | 2 of those 7 were at 80% or under |
| The limit on bytes grew to 37 MB in the first 0.4 s, since it excused the servers' waits. | It doesn't grow beside long waits. | **0** |

Lower gains didn't help by themselves. With falls at a half, a quarter and an eighth of the speed, the worst of the seven got 77, 71 and 68%. At 0.6 with all the changes, the worst of the 100 got 85% in place of 81%, but two were slow to recover.

In the large run, with 36 servers, the limit at first went by each query's slowest request. One slow leader then cut it at every gateway: 86% of a surge was shed, while no query waited for a cutoff.

The convoys test passes its six seeds when the counter dies, unchanged. Its servers have no cutoffs, so that is the work of the patience for each cell, and of deleting the pacing.

With 36 servers and 36 gateways at the default prices, and `--gateway-packet 8`, nothing failed up to about 8,000 queries a second, and a climb still answered 15,600 of 17,500. The first to fill was the slow machine of four gateways.
Offered 24,000 for 5 s, it answered 12,800 a second. **From 2 to 4 s afterwards, 91 of 14,000 queries still failed.** That was before detours needed room in the router too.
An earlier build answered about 7,500 of 59,500, and failed 2,800 of 22,000 writes. One half-speed leader was then full of commits and revocations, and a query took 19 visits.

## Where it misses

These are of `e6f606e9`, built without LTO, on a quiet machine of 32 cores. Each ran once, and nothing ran with the older control beside them. The first miss is [traced below](#why-real-processes-missed), and the second isn't.

    TMPDIR=/dev/shm scripts/overload.py many --verbose

A closed loop of 1,120 got 11,157 queries a second from 48 servers and 70 gateways. No answer was wrong, and the surge caused no election.

| offered | answered a second | reads that failed | fan-out; requests for each query |
|---|---|---|---|
| 70% of that | all 7,810 | 0 | 1.9; 2.8 |
| twice it, for 6 s | **42%** of it, where the aim is 80 | | 4.2 to 5.7; 9.6 |
| 70% again, for 8 s | 4,988, rising to 7,518, **and falling to 4,208** | **3,408** of those due from 2 s after | 2.7 to 3.8; 5.7 to 9.5 |
| then a leader is killed | **3,600 to 5,000** | **23,377** | 3.1; 7.5 |

So a query costs three times the requests in the surge, and stays dear afterwards. The death came before it had recovered, so it says nothing of a death alone. Detours, lost copies and later rounds are the suspects.
Where all share cores, one server's open cutoff shows no spare room. So a crowd now waits for a slow holder that still answers. That alone didn't cure it.
In the convoys test with a dead counter, it took the last phase from 6.2 to 8.3 visits an answer, which failed one seed, to 5.3 to 6.4.

    huddle-large-run --rates 4:45000,22:45000 --surge 14+4 --surge-times 2.86 --step 2      # and 7.1

Both ran out of time before their surges, at about 200 s of CPU for each virtual second. So they show only two cold starts of 399 servers, which reach 45,000 a second in 4 s.

| from second | answered a second, in each run | elections |
|---|---|---|
| 4 | 18,631; 25,493 | 3; 4 |
| 6 | 10,837; 24,172 | 4; 0 |
| 8 | 20,438; 43,080 | 5; 1 |

## What another model tried

It found that [writes starve reads](bugs/521-writes-starve-a-leaders-reads.md), and that [locks waited for cutoffs](bugs/522-locks-wait-for-cutoffs.md).

Six servers of a debug build then shared one core of a busy machine, under closed loops of 700 writers and 300 readers, and were paused in turn. Beside that, 18 connections pipelined pushes and scripts to lists.
In eleven runs of 24 to 30 s, no refused write was applied, no confirmed one was lost, and none was out of order. A backup took 2 s.

**The cutoff for commits can overshoot.** With that patch's first form, after a pause of 0.3 s it fell to 3.9 s, at over twice the speed of time, and the cell's writes were refused for about 2 s. We suspect that each lull lets it hurry again.

| build | the pipelines' writes that were refused, in each run |
|---|---|
| without bug 521's patch, with the leader's reads starved | 706, 278, 115 |
| with its first form | 5,690, 1,952, 3,371, 99, 7 |
| with that, and no hurry below a depth of 0.6 s | 433, 447 |
| with its present form | 13 |

So that patch may cost writes in such a mix, but the runs vary too much to say. [Another](runs/bounded-hurry.patch), on its first form, has that bound, and lets reads give way to commits for up to 0.3 s.
It was left out, since one of the simulation's 24 surges then answered 76%.

## Why real processes missed

**Hardly anything was shed, since nothing counted as full.** So the surge's backlog was still being served 14 s after its end. Counting a shared queue as fullness ends that,
**but twice the peak still gets only 52 to 66% of it, and reads failed from 2 s afterwards in three runs of six.**

[A patch](runs/surge-probes.patch) on `a4d78aec` counts the probes each second in a release build, and has the switches. All runs were built without LTO, on machines of 32 cores that ran nothing else.

    TMPDIR=/dev/shm scripts/surge_probes.py target/release/huddle queued,wary

These are counts a second without any switch. The peak was 13,700, so the surge offered 27,400.

| | at the peak, in a closed loop | at 70% | the surge's last 4 s | 2 to 8 s after | after the death |
|---|---|---|---|---|---|
| queries that routers answered | 14,000 | 9,600 | 9,800 | 13,000 | 14,000 |
| of those, thrown away to keep a pipeline's order | 0 | 23 | 1,638 | 2,054 | 2,232 |
| reads shed | 0 | 0 | **881** | 192 | 553 |
| queries held by a cutoff | 0 | 0 | **0** | 10 | 26 |
| commits | 1,371 | 951 | 2,527 | 952 | 940 |
| requests to holders; to owners | 17,000; 14,000 | 10,000; 5,400 | 12,000; 19,000 | 17,000; 19,000 | 17,000; 17,000 |
| requests in later rounds | 18,000 | 2,100 | 23,000 | 12,600 | 13,600 |
| keys whose copy was being replaced | 11,000 | 1,100 | 17,000 | 6,300 | 6,700 |
| hedges; detours | 137; 1 | 0; 0 | 857; 30 | 1,061; 152 | 837; 1,302 |
| fences | 0 | 0 | 0 | 0 | 0.3 |
| a request's mean time; its wait at the server, ms | 28; 4 | 4; 0.9 | 34; **4** | 41; 4 | 34; 4 |
| cores of servers; of gateways | | 12; 7 | 12; 11 | 11; 12 | 11; 12 |

1. **The queue is for the 24 cores, and each process sees a small part of it.** Servers see 4 ms, where cutoffs aim at 20. A request takes about the limit's target. A gateway's thread gets a sixth of a core.
   So `Backlog::note_batch` found room after nearly every batch, and forgave the lag.
2. **A backlog makes connections read ahead,** and a sixth of all answers are then thrown away, as `KEYS_PER_KEY_AHEAD` allows.
3. **Every query is dear at the peak already,** since slower writes leave more copies revoked, and more answers in doubt. No write is shed, so a surge has nearly twice the peak's writes. We didn't measure their share of the CPU.

**Wrong guesses:** fences, bars, bans, lost stamps, refused copies and the cap on pushes were all nil or nearly so, until the death. Detours were few.

| switch | what it does |
|---|---|
| `queued` | A router is full while most queries' fastest request meets a queue. It has since become [the rule](#shedding-beside-a-short-queue). |
| `full` | A router is always full, which bounds what any such rule can gain. |
| `serial`, `wary` | A connection never reads ahead, or does so again eight times as slowly after a disorder. |
| `nolate` | No request is ever late, so there is no hedge. It is only for tracing. |
| `nobar`, `nohaste` | Late holders aren't barred, or fenced within 0.9 s. |
| `keen` | Cutoffs for reads aim at 5 ms. |

Each row is one run. No answer was wrong, and no surge caused an election. After the death, 70% is all that was offered, and more is a backlog.

| machine | switches | peak | twice it | shed a second, late in it | failed reads from 2 s after | after the death: answered; failed |
|---|---|---|---|---|---|---|
| 2 | none | 13,703 | 58% | 881 | 2,375 | 41%; 2,274 |
| 2 | `serial` | 13,064 | 78% | 296 | 238 | 63%; 0 |
| 2 | `nobar,nohaste` | 12,198 | 72% | 1,502 | 914 | 39%; 157 |
| 2, starved by its host | `nolate` | 4,286 | 48% | 2,603 | 3,012 | 65%; 6 |
| 2, starved by its host | `keen` | 6,562 | 41% | 7,470 | 4,871 | 46%; 980 |
| 2 | `serial,nobar,nohaste,nolate` | 13,001 | 81% | 288 | 714 | 94%; 54 |
| 3 | `queued` | 14,401 | 58% | 20,000 | 2,636 | 70%; 0 |
| 3 | `queued,wary` | 15,123 | 64% | 21,000 | **0** | 70%; 0 |
| 3 | `queued,wary` | 15,669 | 52% | 20,000 | 9,561 | 70%; 0 |
| 3 | `full,wary` | 16,415 | 57% | 22,000 | 9,114 | 70%; 0 |
| 3 | `full,serial` | 15,636 | 63% | 21,000 | **0** | 70%; 0 |
| 3 | `full,serial,nolate` | 16,976 | 66% | 23,000 | **0** | 70%; 0 |

Six earlier runs on machine 1 had no switch or count, by mistake: `huddle up` drops variables that begin with `HUDDLE_`, and the script then failed before its verdict.
By their answers in each second, they got about 49, 56, 41, 55, 47 and 44%, and none had recovered before the death. The host starved the fifth.

- **Shedding brings the cluster back,** within 7 s in all six runs, and the death then failed no read. It doesn't raise the share. The two runs of about 80% shed almost nothing, so refusing 21,000 reads a second may be what costs the rest.
  But no machine ran both kinds, and the third was faster.
- **`wary` cuts the answers that are thrown away** late in the surge from 1,400 a second to about 400. It isn't built, since we didn't measure what it costs a lone pipeline. Better would be no reading ahead while the gateway is full.
- **A second trouble is left, and hedges are the suspect.** In four of the five runs on machine 3 that had hedges, they passed 1,000 a second just after the surge. Requests then took 26 to 70 ms, though servers reported waits of 2 ms at most
  and cores were idle. Requests to owners had risen to about 24,000 a second late in the surge, against 17,000 in the other two runs. One slow server would explain that, so count by server next. `has_shared_queue` also turned false in those runs before the surge's end or with it.
- In a run that its host starved, holders were fenced and barred, up to 16 fences a second. So those can still matter on a slower machine.
- Gateways sent about one ping a query in some runs and none in others, from the start. We didn't trace that.

**The rule has no test or planted bug yet, and only these runs have tried it.** Above all, check that a slow pipeline isn't shed beside distant servers or a cold disk, and that the share doesn't stay high in a router that has gone idle.

## Shedding beside a short queue

| rule | where, under `crates/` |
|---|---|
| While most queries' fastest request meets a queue, a stream answers for the first 150 ms of each batch. The rest of a long batch is a stall, and is forgiven. | `Load`, in `router/src/overload/shedding.rs` |
| A thread that is short of room, and has four batches running, reads no backlog ahead. | `gateway/src/connection/parsing.rs` |
| A gateway's spell of shedding ends once nothing has been shed for 0.5 s, as a library's did. | `shedding.rs` |

The first form counted any such queue as fullness. But on noisy machines most requests meet one at any load, so a stall would have been shed.

These are of `overload.py many`, without LTO, while gateways still had copies of their own. The machine's host starved most runs, so the last column says for how long its cores waited in a run of about 80 s.

| build | peak | twice it | failed reads from 2 s after | after the death: answered; failed | cores' wait, s |
|---|---|---|---|---|---|
| these rules | 12,309 | **52%** | **74** | 70%; 0 | 37 |
| | 7,741 | 70% | 1 | 70%; 0 | 325 |
| | 2,657 | 171%, so the peak was understated | 0 | 70%; 0 | 492 |
| the switches `full,serial`, and a limit that aims at 8 ms | 11,794 | 86% | 13 | 70%; 0 | 62 |

No answer was wrong, no write failed and there was no election. So the cluster comes back within about 4 s, and gets through the death. **The share is still missed.**
`gateway_surge` got 47, 58 and 67% in three runs on a starved machine. Three more runs of `many`, with other switches, were void.

**Refusals are not the main cost. The queries that are let in are.** One took 2.7 requests before the surge and 5.6 to 7 in it. Copies that are being replaced and second rounds both go with the rate of writes times the latency.
A surge doubles the writes, which are never shed, and the limit allows ten times the unloaded latency. So we tried a shorter queue, once gateways' own copies had gone.
With `SURGE_TRY=tight,noexcuse`, [this patch](runs/short-queue.patch) aims the limit at 5 ms over the unloaded latency, and excuses no server's wait under 10 ms. These four ran in turn, on a quiet machine.

| limit | peak | twice it | requests a query, at most | reads failed for so long afterwards |
|---|---|---|---|---|
| as it is | 11,944; 14,149 | **65; 61%** | 6.1; 6.1 | 2; 2 s |
| the short queue | 14,246; 14,626 | 73; 71% | 3.7; 3.9 | 1; 1 s |

In all four, nothing failed from 2 s after the surge or through the death, and there was no election or wrong answer.
**The short queue isn't merged,** since we haven't tried it with one gateway, on noisy networks or in the simulation, where it may hold the limit too low. Try those next. It still misses 80%.

## The thin margin

Seed 7 of `--full-servers --surges` answered 79% on a full network. One router took 94% of the link. It used witnesses, whose replies cross the queue once, and saw 34 ms. The others used checks, saw about 120 ms, took that for a jam, and gave up their fair share.
So the first never had a backlog, which is what [makes a router use checks](checks-in-a-surge.md). A router now keeps its share up to 150 ms, which is over three times what the other allows. All 24 seeds then passed.

## What gives way at a full server

    huddle-large-run --servers 48 --gateways 48 --rates 2:3000,13:4833 --slow-cell 7+4 --step 1

We counted the slow cell's messages by kind. Its peers alone filled its machines, so its queue passed 0.4 s in the first second, whatever its cutoffs were.

| what filled it, in a second | what gives way now |
|---|---|
| A relay took 500 messages of news, and sent 590. | A full relay asks for news, and passes it on, five times a second. That left 80 and 20. |
| Every unanswered revocation was sent again four times in 0.5 s. | Only the oldest and the newest are, and any that a later answer has overtaken. |
| It was pushed 400 new copies. | A holder that owes an answer for 0.1 s gets none. |
| It told its peers of signs up to 140 times. | A full server does so five times. |
| It was fenced for being late, and asked for all its copies again: 2,700 grants. Those came after its timeout, so it asked again. | A full server renews 160 copies a second. |

The first four together changed nothing for clients: 7,690 queries failed in the four seconds, against 7,937, and the cell still lost its leader.
With all five, and without gateways' own copies, 8,250 failed, and there was one election. **So this is missed.** Up to 45% of a second's queries were shed by their gateways, behind one that waited.
Counting waits for cutoffs as a short queue, and not as fullness, took that to 32%, and the failures to 7,691. It wasn't kept, since we didn't try it beside servers that are all full.

## A surge in the large run

    huddle-large-run --servers 48 --gateways 48 --rates 2:4000,6:6000,8:10500,18:10500 --surge 9+4 --surge-times 2.86 --step 1

This too was with gateways' own copies. Offered 16,000 a second, it answered about 15,000, and nothing failed from 2 s after a return to 5,600. Offered 30,000, it answered 12,500 on average, which is 83% of that, and 11,800 in the last two seconds.
There was no election. At 10,500, 2% were shed both before and afterwards, while the busiest gateways' machine was 80 to 91% busy. We didn't try five times the peak.

## Planted bugs

Where servers are the limit, the simulation's surge now goes on with four uneven loads (`checks/fault-sim/src/surge/uneven.rs`). Each of these is caught within twelve seeds.

| load | what must hold | planted bug |
|---|---|---|
| 90 waiting clients for each cell, and a wide one | Under 5% of requests wait 0.1 s at a server. | `NeverLowerCutoff` |
| | None fails. | `RankNeverAges` |
| too many clients of a cell at a tenth of its speed | No query of another cell fails, or takes 0.5 s. | `FullCellTakesAllRoom` |
| twelve clients of one leader | A router notices the queue. | `OverlookSharedQueue` |
| a flood of writes | No read of that leader fails. | `ReadsPayForCommits` |
| the surge itself | All is answered 2 s later. | `NeverRaiseCutoff` |

The surge now waits until each cell's first seat has its lead back, since that handover passed for an election.
That wasn't enough, because a first seat that has lost an election rests for a minute or more. In seed 400 with bundles, two such rests ended 15 and 17 s after the wait began, one of them after the load had fallen.
So the judge now follows the messages. It allows a term to end only if its leader named as its successor a server that had claimed the lead. Any other new term fails the seed, as before.
A leader still grants that claim in an overload, which cost that cell 0.3 s without a leader.

## A full cell with no cutoff

Where each read costs 40 ms, a server's queue never reaches ten requests: it refuses them as overloaded after 100 ms, and its cutoff rises until it is open.
Queries for that cell then filled the router's usual room. In the simulation's seed 360, a router sent nothing to a sound cell for 4 s, and shed all of its queries.
So a cell that has refused a read for overload now counts as having a queue for half a second, and its queries are set aside. That mended seed 360, and three others that had failed
beside a slow cell. It wasn't timed on real processes. Dropping the least length for such waits wasn't tried, since that guards servers which are only short of CPU.

That rule also caught sound cells. In seed 1960 a server refused one read in a hiccup of 40 ms, and its cell's next query waited 504 ms in line with a slow cell's queries.
So an answer that met no queue now ends the half second. Among the surges of the first 2,000 seeds, the longest wait beside a slow cell is then 234 ms. This wasn't timed on real processes either, and has no planted bug.
**Our wrong guess** was that the slow cell's queries had taken the usual room before it was known to be full. Setting them aside at their first refusal changed nothing in that seed.

## What is left

1. **A full cell's neighbours are shed with it.** A connection answers in order, so a query that waits for a cutoff holds up those behind it, and all of them are then too old.
   Better would be to refuse a lagging stream's query at once if it must wait for a cutoff, and to run the others. The large run doesn't yet count which queries need the slow cell.
2. **Overload can still cause an election,** at a slow machine that its peers' messages have filled. What gives way there has only scripted tests, and no planted bug.
3. A crowd still opens connections, retries and searches for leaders more slowly. That is no control by delay, and new connections aren't ranked.
4. Servers don't refuse commits, and a commit's later attempts, locks and scans aren't ranked. Each reading thread has its own cutoffs.

## The first build

It was behind a switch, and is in the history at `2cd56dcd`.

### What it was

| rule | where |
|---|---|
| A rank is a random number from 0 to 1, times the number of servers that a step asks. All requests of the step carry it. | `crates/wire/src/read/cutoff.rs` |
| A server reads a request's rank from its first bytes, and refuses a read that is over its cutoff. Every reply has the cutoffs. | `crates/server/src/data_port.rs` |
| Every 10 ms a cutoff rises by 5%. It falls instead if the mean wait has been over 15 ms three times in a row, and isn't shrinking. A second one, for commits, aims at 50 ms. | `crates/node/src/cutoff.rs`, which the real server and both simulations share |
| A router believes a cutoff for 0.5 s, and takes it to rise meanwhile. It prefers a replica with room. | `crates/router/src/overload/cutoffs.rs` |
| A query or commit that is over a cutoff stays unsent, and is ranked again every 20 ms. Those that wait for one cell may have a quarter of the router's keys. Queries are shed as before, but apart from the others. | `unsent.rs` there |
| Once a server has answered, a query's rank is quartered, and again for each 20 ms that a step waits. | `cutoffs.rs` there |
| A step that is over four times as wide as the query was ranked is new work. So is each round after the second. | that, and `crates/router/src/operation/query/ranking.rs` |
| Pacing, windows and the usual wait are off. The limit on bytes excuses any wait that a server reports. | each use of `are_in_use` |

### Where it departs from the design

The design came from a model without writes, stalls, a network or unsent operations.

- **The aim is 15 ms, not 5, and the fall is 15 to 30%, by the wait.** With 5 ms, machines that stall refused 5% of the queries at two thirds of the peak.
- **The mean wait stands in for "the queue never emptied".** Connections take turns, so a light one never waits, however long another's backlog is.
- **A cutoff falls from the highest rank that has come,** and not from where it rested. From rest, it would take 0.35 s to have any effect.
- **It doesn't fall while the queue drains,** and routers take it to rise. See the wrong guesses.
- **Later steps go first by their rank, and not by their place in a queue.** Requests are still served in the order of their connection.
- **Only routers hold commits back.** A server can't refuse one unread, since it may be a copy of one that was applied.
- **A holder's refusal causes no detour.** The query waits for it. [A trial](#tuning) that chose the likelier way made no clear difference, but no run had a hot holder.

### Figures

#### In virtual time

    cargo run --release -p huddle-large-run -- --servers 48 --gateways 48 --server-message 150 --step 2 \
        --rates 3:1500,14:4000,28:4000 --surge 16+6 --surge-times 3 --seed 4 [--cutoffs]

Messages are made dear, so that servers fill before networks do. With seed 1, a slow climb then peaked at about 6,300 queries a second. We didn't find each seed's own peak.
The load is 4,000, and a surge is 12,000 or 30,000. Nothing was tuned to seeds 4 and 5. Figures are queries answered a second, in steps of 2 s, and no answer was wrong.

| case, seed | control | before | during | after | writes that failed during it |
|---|---|---|---|---|---|
| twice the peak, 4 | older | 2,402 | 4,070, 2,392, 2,106 | 709, 878, 1,567 | 282 |
| | cutoffs | 3,880 | 6,364, 5,493, 8,601 | 3,437, 3,824, 3,998 | 205 |
| | older, with `--stamps` | 1,332 | 2,913, 2,215, 2,298 | 1,067, 1,312, 1,797 | 89 |
| | cutoffs, with `--stamps` | 3,583 | 8,719, 7,006, 7,554 | 3,183, 3,720, 3,936 | 115 |
| twice the peak, 5 | older | 2,568 | 4,126, 1,911, 1,355 | 679, 655, 991 | 197 |
| | cutoffs | **2,142** | 4,679, 3,586, 4,584 | 2,212, 2,999, 3,668 | **419** |
| five times, 4 | older | 2,144 | 2,091, 605, 651 | 125, 420, 1,722 | 1 |
| | cutoffs | 2,838 | 5,430, 3,464, 5,373 | 2,147, 3,122, 3,784 | **4,149** of 18,000 |
| `--slow-cell 16+6`, 4 | older | 1,941 | 1,973, 2,055, 2,147 | 2,270, 1,981, 2,647 | 164 |
| | cutoffs | 3,132 | 2,848, 2,756, 2,824 | 3,698, 3,962, 3,997 | 151 |

Twice the peak got 108 and 68% of it, against 45 and 39%. Five times got 76%, against 18%. The aims are 80 and 65%. **No run met the aim that nothing fails from 2 s afterwards.**
Neither control had got over the cold start when the trouble began, so these runs mix the two. Answers took seconds in every surge, since this run's gateways shed nothing, and the first rows of a surge count answers that came after it.
With cutoffs, seed 5 had one election in the surge.

**A cold start can be slower.** Offered 6,000 from the start, seed 4 answered them all after 26 s with the older control, and 5,769 with cutoffs, whose median still took 1.5 s. We suspect that the width starves the queries whose sets have yet to gather.

At the default prices, networks fill first. An early build then answered 10,100 a second of 24,000, against 10,500 with the older control (seed 1).

#### In the fault simulation

    cargo run --profile checked -p huddle-fault-sim -- --surges --cutoffs --first 1000 --seeds 100

While there are faults, each server's cutoffs take it to be full for a quarter of the time. No answer was wrong in these 100 seeds, nor in 30 with stamps, bundles and reading threads.
**Six of the 100 surges missed their aims,** though none of the 48 that we tuned to did. Five answered from 71% to just under 80% of the capacity, and seed 1058 answered 385 of 451 queries promptly afterwards.
The older control passes such surges. So CI's test with cutoffs demands every promise but that one.

#### On real processes

36 servers, 40 gateways of one thread and the benchmark shared four cores of a very busy machine, with `tallow` at a scale of 0.05 and 256 bytes. We offered what a closed loop of 80 got, over 160 connections, and twice that for 6 s.
No answer was wrong. Each figure counts the queries of one second that were ever answered, and the median took up to 12 s.

| control | closed loop | in the surge | in the 7 s after it |
|---|---|---|---|
| older | 2,022 | 3,480, 1,932, 836, 495, 457, 398 | 324, rising to 1,670 |
| older | 2,144 | 4,223, 3,347, 1,409, 479, 255, 176 | 124, rising to 1,409 |
| cutoffs | 1,957 | 3,619, 2,542, 1,439, 1,226, 1,293, 1,283 | 625, rising to **871** |

So the surge's last seconds got 65% of the peak, against 8 to 23%. **But it recovered more slowly,** at a load that leaves no room for working off a backlog. We didn't trace why, or whether gateways were the limit.

### Tuning

These are the surge of twice the peak with seed 1, one run each, from when the run's routers still shed their own backlog. Small changes reshuffle a run, so trust only large differences.

| the control | answered a second in the surge | failed in the 2 s before it | and from 4 to 6 s after it |
|---|---|---|---|
| the older one | 2,114, 502, 1,397 | 345 | 1,378 |
| as designed: 5 ms, falling by 15% once most requests have been late for 20 ms | 5,039, 5,650, 6,159 | 440 | 190 |
| 20 ms, after 50 ms | 3,438, 4,051, 6,064 | 1,412 | 214 |
| the same, falling by 7%, and rising by half above a rank of 1 | 2,381, 1,417, 4,339 | 0 | 0 |
| 20 ms, after 100 ms, with that rise, rising beliefs and detours | 2,985, 3,364, 5,452 | 4 | 0 |
| a mean of 15 ms, falling by up to half, and rising by 15% without a queue | 5,992, 5,055, 5,622 | 321 | 85 |
| the same at 8 ms | 5,715, 5,282, 5,758 | 948 | 492 |
| the same at 15 ms, with rising beliefs and detours | 6,094, 5,716, 5,902 | 214 | 0 |
| **15 ms, falling by up to 30%, and rising by 5%** | 6,666, 5,676, 5,738 | 33 | 1 |

That last control then had seed 2, whole and with one rule left out.

| | answered a second in the surge | writes that failed in it |
|---|---|---|
| whole | 6,841, 6,341, 6,519 | 65 |
| ranks without widths | 8,216, 5,354, 5,206 | 157 |
| later rounds keep their rank | 7,808, 5,685, 5,497 | 332 |

### Wrong guesses

- **That patience is harmless.** Slow controls refused nothing below the peak, but let the first second of a surge build a queue. Two thirds of the queries then repeated, and that outlasted the queue.
- **That a fall should go on while the wait is long.** The wait is of requests from before the last cut. The cutoff fell for as long as the queue drained, and the servers then idled.
  In the fault simulation, which demands 80% of the capacity, 2 of 24 surges failed. We first tuned: rising beliefs left 8 of 60, a longer aim 6 of 48, a gentler fall 6 of 48, and all three 2 of 48.
  With rising beliefs, and no fall while the wait shrinks, none of those 48 failed.
- **That a query has begun once it has been sent.** A refused query then got the head start, and came back under any cutoff within 80 ms. We found that through a scripted test, and didn't measure its cost.
- **That the large run fills its servers.** At its default prices the machines' networks fill first, and no server sees that queue.


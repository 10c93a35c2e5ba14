# How does a query end in a few rounds, however often its keys are written?

A leader takes a *stamp* from one counter after an entry is committed, and before anybody sees it. Servers remember recent changes, and a query whose answers may not have held together asks again as of the highest stamp among them.
The promise stays strict, and no clock is trusted. Stamps are always on, and the holds of 0.7 are gone. [What is left](#what-is-left) comes last.
[A later entry](one-counter.md) changed how the counter is chosen, and what follows a query's sixth round.

## The problem

[0.7 collapsed on 399 servers](runs/0.7-scale.md). To know that two cells' values held together, its router must see one of them survive a round trip. Slow rounds are overtaken by writes and repeated, which makes them slower.
From the fourth round a query has every owner's leader hold its keys, so servers handled 120 requests for each answer. The node's `convoys` test shows the same on 72 servers.

A study before this work weighed the cures, with a model of two cells and with trials in that test.

| cure | why it lost |
|---|---|
| no holds; holds only on keys that changed | 36 to 42%, and 55 to 64%, of the queries were answered after the slow spell |
| four plain rounds, and then an error | 2 to 5% failed even before the spell |
| hybrid clocks | two writes can show out of order, if clocks differ by more than the time between them |
| stamps before the proposal | two queries can order two writes differently, unless every read hears the leader |
| a counter in the coordinator's Raft | one more round trip, and hot queries would fail with the coordinator |

## The design

| part | where, under `crates/` |
|---|---|
| the messages, and what a stamp means | `wire/src/read/stamps.rs` |
| the counter | `node/src/counter.rs` |
| a leader's request, and its choice of counter | `cell/src/stamps/{asking,counters}.rs`, `cell/src/log/stamping.rs` |
| remembered changes | `state/src/written.rs`, `cell/src/stamps/{history,entries,refills}.rs` |
| answers as of a stamp | `cell/src/read/past.rs` |
| **the rule for snapshots** | `router/src/operation/query/lifetimes.rs` |
| the six rounds | `router/src/operation/query/attempts.rs` |
| the last attempt's locks | `cell/src/log/read_locks.rs`, `cell/src/write/committing/gate.rs` |

1. Every server has a counter, under a name that is random in each process. Stamps of two names are never compared. A leader asks the first of three candidates that it knows to answer. They follow from the map: spares first, and in different domains, or else cells.
2. A leader asks for one stamp for each committed entry, with one request at a time. From then on, readers of those keys wait, at the leader too, and so do scans. A check then confirms its lead. It applies the entries, and its word to the followers to do so carries the stamps. The steps of a commit across cells that change no key, such as a prepared share, get none.
3. After 0.2 s it applies all that is committed without stamps, and calls the three candidates. Until one answers, no entry waits. Entries of earlier terms get none. A counter refuses while its server stops, and a leader then asks the next at once, as it does when the link breaks.
4. A settled share takes effect with its decision. The router brings that stamp with the verdict, and the leader passes it to its followers. If the router is silent, the deciding cell sends it.
5. Each replica remembers every change for 3 s, within 64 MB: its entry, its stamp, the new item if that has no pages and at most 64 KB, and **the date of the version that it replaced.** A refill brings a holder the changes since its last copy.
6. A read as of a stamp waits like any other. The server then goes back from the latest version, but never before the one that the query has. Where it can't, it gives the latest.
7. The router knows by when each answer was *born*, and until when it *lasted*. Each is the start of one of its rounds, or a stamp. **Answers held together if each lasted until every other was born.** Those that fail this, or a test of expiry, are asked for again.
8. A query has six rounds at most. Before the fourth it [locks its keys](#the-last-attempts-locks), unless stamps have been lacking. In that case it pauses for 0.5 s before the fifth. Keys that are still in doubt after the sixth have no answer.

An entry takes effect when its stamp is issued, or when it is first applied, or when a later entry of its log is stamped, whichever is first. By then a quorum has it, its copies are gone, and every new read of its keys waits. So each version holds for one stretch of real time, and rule 7 only asks whether those stretches meet.

## Where it departs from the study, and why

- **One rule judges all answers, with or without stamps.** The study had a target, parts that "stand", a part that is asked last, and attempts that begin anew. Rule 7 is 0.7's rule with one more kind of instant, so the choice of target can cost a round, but can't make an answer wrong. Two of the model's 19 conditions vanish that way.
- **There is no answer "can't tell".** The latest version comes in its place. It was asked for after the others, so the next round makes those go with it. A query with one large collection then takes three rounds, and not five.
- **Changes form a chain, so gaps aren't recorded.** The study listed the events that leave one. Here a move, a restart, a lost refill or a full memory just ends the chain, and a forgotten case fails safely.
- **A reply is dated by its entries' own stamps,** which rise along a log, and so need no look-up for each key. It also says that its answers lasted until its last applied stamp. Only the way back needs a decision's stamp.
- **Small collections are kept at once,** since the stored item is put in the latest one's place before the usual code answers.
- **The only cell of a cluster stamps its own entries,** by their indexes and without waiting. A query that takes several replies of one cell needs stamps too.
- **A gateway's own copies have no stamps,** since they are to be deleted. If one has changed, the later round asks its owner.

### Two holes in the study's argument

Both are in what it had only argued. We found them by reading, and each has a scripted test and a planted bug. **The simulation caught neither in 100 seeds.**

- **Shares that overwrite may hold a key together, and be settled in any order.** An earlier one that is settled late never writes the key, so no change has its stamp. A query as of that stamp saw the commit's other keys, but not this one. So a change has no link to its predecessor while another share holds the key.
- **Stamps aren't in the order of expiries.** A commit may find a key alive, and be stamped after a write that began once that key had expired. Going back past it shows the later write without it. So a change carries the first expiry that its commit relied on, also to other cells. An earlier version counts only until 2 s before that, which is how far cells' clocks may differ.

## The last attempt's locks

The first version locked, before the fifth round, only the keys that it had seen change, and as exclusively as a script does. It failed one query that 0.7 answers: 2,000 keys, of which two expire in every millisecond.

**No stamp can cure that.** A query has one time of day, and must show every key that expired before it as gone, and every other as alive. Cells delete at their own pace, so at no stamp have two of them reached the same time.
Nor may a server just call a deleted key alive as of an earlier time. If its clock is ahead, one reader has seen its key go, and a later reader has seen an earlier key alive in a slower cell. The query would have to come before the first and after the second.
So the faster cell must stop deleting until the slower has caught up, which is what a hold did. A lock now does it:

- **It keeps sweeps, evictions and gathering away, and deletes for readers with a later time.** It has that time only from the first read that follows all its query's locks. Before that, two queries could each wait for the other.
- **Queries share it.** Each wide query of expiring keys needs it, and they would otherwise take turns.
- **It passes the commits' gate.** A younger query doesn't join those for which a write is waiting, so no write starves, and 0.7's rule that ended all holds after 0.75 s is gone. One that is older than a present holder does join, or two queries could each wait behind a write for the other.
- **It takes all of the query's keys,** since the next key to change or expire needn't be one that has.
- **Its rank is taken at the second round.** One from the query's start let slow queries keep a commit out ([bug 80](bugs/80-loud-write-timed-out.md)). With one from the moment of locking, commits that are under way would be older, and pass the lock.

It needs three rounds: one finds the latest cell's time, the next has all cells reach it, and the last confirms that.

| when it locks | what failed |
|---|---|
| before the fifth round | the keys that expire in every millisecond |
| before the fourth if an answer has just expired | the same, with clocks 0.2 s apart: the third round had only waited for the slower |
| before the fourth if any answer ever has | three rate limiters, when a window ended in the fifth round |
| **always before the fourth** | older commits, until [bug 514](bugs/514-older-commit-ends-a-querys-lock.md) was fixed |

So a part of the holds lives on. What has gone is their place in an overload: hot strings and small collections never reach them, and a query makes no round after its sixth.

A reply used to report every gap in a chain of changes, and such a query paused. Constant overwrites across cells leave gaps on a healthy cluster, so now only a missing stamp counts.

## The simulation

It checks each stamp against real time: when it was issued, the entry was committed, and nobody had applied it. In a quarter of the seeds, half of the servers can't reach the first counter. In half of them, stamps are often up to 150 ms on their way.

3,750 new seeds, from 1,000,000 on, gave no wrong answer. They ran in turns of 150, over eleven mixes of `transactions`, `expiries`, `clocks`, `overwrites`, `collections` and `commands` with bundles, freezes, ambushes, panels, reading threads, siblings, stalls, a death and the wide mode.

**One broke another promise:** in seed 1,003,187 of `--workload transactions --bundles --freezes --ambushes --panels`, a router refused a query under a light load. That seed has slow stamps. The router's older control of overload took reads that waited for them for a queue that all servers shared, and called the cluster starved. [Cutoffs](cutoffs.md) replace that control.

Such a seed gives only about ten earlier versions. With `--hot-keys` it has six routers, a write every 2.5 ms and requests that are up to 20 ms late. It then gives about 50, and a few queries lock their keys, in under a second of CPU. A holder still lends only about one.
Its first 24 seeds missed `OverlookGap`, so every third server now remembers only two changes.

With the locks above, 2,280 new seeds from 3,000,000 on broke no promise, at 0.6 s of CPU each in a development build. Half had hot keys, and all had bundles. They were of `transactions`, `overwrites` and `expiries`.

| the model's condition | planted bug | caught by |
|---|---|---|
| counters aren't compared | `CompareCounters` | the simulation |
| a stamp follows the quorum | `StampBeforeQuorum` | the simulation |
| the lead is confirmed after it | `StampWithoutConfirming` | the simulation, in one seed of 80 |
| a late stamp is dropped | `TakeLateStamp` | the simulation |
| inherited entries get none | `StampInheritedEntries` | the simulation |
| followers apply after the leader | `ApplyBeforeLeader` | the simulation |
| a leader's readers wait | `LeaderReadsPastStamp` | the simulation with hot keys, in 2 seeds of 24 |
| its word covers those entries | `WordOmitsStamp` | the same |
| a share takes its decision's stamp | `SettleWithOwnStamp` | the simulation |
| a locked key waits | `ReadPastLock` | the simulation |
| a revoked copy waits | `BundleKeepsRevoked` | the simulation, but that bug spoils first rounds too |
| gaps are noticed | `OverlookGap` | the simulation with hot keys, in 13 seeds of 40 |
| a heard stamp precedes the round | `JudgeByLaterStamp` | the simulation |
| an unstamped young answer has no place among stamps | `TakeUnstampedForOld` | the simulation |
| the second round is checked afresh | `GoBackWithoutCheck` | the simulation |
| an unstamped version is neither later nor earlier | `TakeUnstampedForLater`, `TakeUnstampedForEarlier` | the simulation |
| the target is the highest stamp; the last part is asked last | none: they are no longer conditions | |

Of our own conditions, the simulation catches `TakePastForLatest`. Scripted tests catch `OverlookOutdoneShare` and `PastOverlooksExpiry`, and a unit test `GoBackBeforeQuery`. Hot keys missed the first in 24 seeds, and the last in 64. The bugs in the second to the sixth row show in the check against real time, before any answer is wrong.

## The convoys test

With the locks above, all six seeds answer every query, in 3.3 to 3.6 visits. These rows are from before them. `cargo test -p huddle-node --test cluster convoys -- --include-ignored --nocapture`. The counts are from 8 to 10 s after the slow spell.

| | seeds | answered | visits an answer | seeds that pass |
|---|---|---|---|---|
| without stamps, in the study | 6 | 18 to 37% | 15 to 83 | 0 |
| without stamps, at this commit | 1 | 34% | 44 | 0 |
| **with stamps** | 6 | **100%, also during the spell** | **3.3 to 3.6** | **6** |
| the counter's server dies, and there is no spell | 4 | 100% throughout | 3.7 to 4.1 | 4 |
| **it dies as the spell begins** | 2 | **75 and 90%** | 9.5 and 4.0 | **0** |
| only its counter falls silent then | 4 | 62 to 73% | 10 to 11 | 0 |
| another server dies then | 4 | 98 to 100% | 4.1 to 4.3 | 2 |

**So the counter's death still tips it over, if it comes in the spell.** The first best-seller is written more often than any one holder reads it, so it is read at its owner, whose cell is then nearly full. The counter's death keeps those reads waiting for 0.2 s. They are hedged, and a queue forms.
Each leader gives up one request and goes on with the next counter, and hardly any query uses its six rounds. One of two things then lasts, and both are in the control of overload.

- Hedges keep that cell full, with 2.4 s of requests in each queue. A query that has waited 1.5 s also gives up its copies at once, and asks 24 owners.
- Or the queue drains, and routers still refuse a tenth of all queries 8 s later.

Those rows are from before the last change below. After it, the seed that had 90% has 87%.

| tried, with that death | seeds | answered |
|---|---|---|
| holders wait 300 ms for a refill, and not 50 | 1 | 90%, as without |
| and every read of a revoked copy waits | 1 | 90% |
| a stamp is given up after 80 ms | 1 | 76% |
| after 40 ms, but the counter only after 190 ([patch](runs/stamps-short-wait.patch)) | 4 | 68 to 85% |
| no hedge while the late server answers others | 4 | 94 to 98%, with 3.9 to 4.3 visits, and no jam |

We had guessed that the length of the stall was to blame. A shorter one was no better, since entries without stamps cost rounds at the same cell. None of these was kept. The last is a lead for admission.

We first locked a query's keys whenever two of them couldn't be told as of a stamp. After the counter's death, 200 queries in 8 s then locked the best-sellers. Now a reply says whether it met a gap, and such a query pauses instead.

## The large run, at an eighth of its size

While there was a switch, we ran `huddle-large-run --servers 48 --gateways 48 --rates 5:3000,20:3000,25:9000,35:9000,36:3000,45:3000`, once with stamps and once without. Neither collapses at this size, and none of 204,000 answers was wrong in either.

| | without | with stamps |
|---|---|---|
| at 3,000 a second, from second 15: requests an answer | 7.3 | 7.2 |
| a query's p50 and p99, in ms | 28 and 96 | 29 and 99 |
| a write's p99, in ms | 75 | 96 |
| messages between servers, a second | 39,500 | 41,500 |
| at 9,000 a second, from second 25: requests an answer | 5.6 | 5.0 |
| queries that failed, in 10 s | 1,791 | 1,039 |
| queries that held or locked keys | 0.8% | under 0.05% |
| a write's p99, in ms | 110 and 116 | 121 and 133 |

Routers' refusals account for about as many as failed. **The full size hasn't run with stamps.**

## What a stamp adds to a write

`a_write_takes_two_more_round_trips_and_four_more_messages` counts it for a lone write.

| | messages | hops that the write waits for |
|---|---|---|
| the request and its answer | 2 | 2 |
| the check of the lead, which reads may share | 2 | 2 |

There is no further sync. All entries that are committed meanwhile share the next request, so one may wait up to twice as long. A commit across cells waits for that once, and its keys stay locked for a second time. Its entry of notice, if it needs one, waits too.
The counter's silence delays the slowest write by between 0.2 and 0.3 s, once. Its stop or a broken link delays none by 20 ms.

| change | what it saved, by itself |
|---|---|
| the stamps ride on the word to apply | 2 of 6 messages, also with one cell. That word is now sent even beside a ping. |
| a prepared share gets no stamp | 4 messages for each share of a commit across cells, and 4 of its 8 added hops |

### On real processes

`scripts/stamps.py PROGRAM --seconds 4 --scale 0.15 --writes 1500` ran three times in turn, on `6244ca95` and on that with stamps alone. The machine had 32 virtual cores, which waited 90 to 550 s for their host in runs of 70 s.
**That noise is larger than most differences.** Each cell has the three runs in order.

| | without stamps | with |
|---|---|---|
| a lone `SET`: p50, in ms | 2.2, 1.8, 2.6 | 2.1, 4.4, 2.6 |
| the cells' CPU for it, idle work included, in ms | 2.9, 2.3, 3.3 | 2.5, 4.8, 3.1 |
| a lone `MSET` of ten keys: p50, in ms | 9.7, 5.5, 9.1 | 5.4, 6.7, 6.8 |
| 50 clients: `SET`s a second | 5,000, 12,300, 4,800 | 10,800, 10,400, 7,400 |
| the cells' CPU for each, in µs | 1,002, 665, 1,031 | 825, 841, 923 |
| pipelines of 2 KB values: the cells' CPU for each, in µs | 209, 165, 200 | 234, 234, 214 |
| a server's memory after those, in MiB | 34, 32, 32 | 80, 75, 78 |
| the counter's CPU for a lone write, in µs | | 69, 125, 86 |
| and for each of 50 clients' | | 24, 25, 26 |
| `tallow` on 48 servers: the peak of a cold cluster | 10,600, 15,000, 8,600 | 8,400, 11,700, 13,400 |
| queries that failed at half of that | 15,370, 0, 6,208 | 0, 0, 0 |
| `bazaar`: the same peak | 4,000, 7,500, 2,500 | 9,700, 10,200, 11,500 |
| queries that failed at half of that | 0, 138, 0 | 0, 0, 0 |
| queries that held or locked keys then, in both workloads | 306, 237, 147 | 0, 0, 0 |

Against the calmest run without stamps, they cost a write about a quarter more CPU, and 0.3 to 0.8 ms. The failures without stamps came while the host took the most.
With stamps, some queries failed in two of the six warm-ups, which are closed loops on a cold cluster. We didn't trace those. No answer was wrong.

**The counter isn't shown to bear 30,000 writes a second.** At 25 µs they would take three quarters of a core, but there six leaders batched their entries, and 133 would batch far less.
A lone request's cost is mostly the waking of an idle process. These runs were before a request for stamps [stopped costing a turn](a-writes-wake-ups.md).

### Ideas to make it smaller

[Since then](fewer-wake-ups.md), followers get the stamps with the check, and relays have been built as *collectors*.

**Stamping only the keys that need it.** That is safe, since a missing stamp is. We tried the nearest thing that needs no news from readers: entries are stamped only while a pending key has changed twice in 3 s ([patch](runs/stamps-only-hot-keys.patch)).
In two seeds of the convoys test, 8 and 14 queries then failed even before the spell, and an answer took 4.1 and 4.5 visits in place of 3.2 and 3.3.
The likely reason is that a query's *other* keys need stamps too. One young answer without a stamp can be placed only by a round, so the hot keys must be read anew, and not as of a stamp. Keys that queries have "lately doubted" would be no better, since that answer's key is seldom written.
A cheaper stamp would do for those, since they need only a bound on their birth. It could be taken after the entry is applied, without a check, and delay no write.
We didn't build that either, since no query could go back past such a change. Two hundred keys that are each written every 4 s are all cold, but change two or three times in a round of 50 ms. So queries would fail just when rounds are slow.

**No check of the lead.** This is only argued, and would leave 2 messages and 2 hops. The check shows that no later leader had applied the entry before its stamp was issued.
A follower needs none: the news reaches it in its leader's term, after the issue, and they are two of three. Nor does a read as of a stamp, since its own check or witness comes after that stamp.
But three things do: what a leader's reply says its answers *lasted* until, a decision's stamp for other cells, and the changes that go with a copy. Each would need a check on demand, and a leader that steps down would have to forget its stamps.
Without the first, one large collection that is read at its leader would need a lock. We kept the check, since the simulation catches a missing one only by its clock, and never by a wrong answer.

**Relays.** A relay could merge its leaders' requests into one, and split the answer. That is safe if it sends its own request after theirs have come, and hands out nothing from stock. `Asking` needs no change but the address.
But it adds a round trip to every write, and a second server whose death stalls them. A counter does almost nothing but send and receive, so its limit is its machine's messages. With one request at a time, 133 leaders send at most 133 for each two round trips, whatever the rate of writes: 17,000 a second at 8 ms. So we would first give the counter a spare, and stamp fewer entries. This is only argued.

**Three hops in place of four.** The counter could send its answer by way of a follower, which adds its term. That confirms the lead after the stamp, and saves one hop and one message. This is only argued too.

## A review with the switch off

A model that didn't write this read the changes to the router, cells, replicas and copies. It found the rule for snapshots the same as 0.7's while there are no stamps, and no stored byte changed. It found one flaw, in a read that no router sends ([bug 508](bugs/508-contradictory-read-gets-part-of-a-value.md)).
Three runs of 80 to 100 s on 24 real servers then recorded four million answers, beside bundles, moves, transactions, expiry, new and drained cells, kills, pauses and emptied disks. All fitted one order in real time. In the run with the hottest keys, on an overloaded machine, 36 of 14,879 reads got an error, which we didn't trace.

## A review with stamps on

Another model read the rule, the history and the locks, and found no wrong answer. It found two ways in which a healthy cluster failed queries that 0.7 answers: [bug 514](bugs/514-older-commit-ends-a-querys-lock.md) and [bug 517](bugs/517-prepared-share-passes-for-a-silent-counter.md).
Both needed commits across cells on keys that a query must lock.

On 13 real servers, one client wrote ten hashes in turn, and two made transfers among ten more. Four read all of them by transactions and by scripts, and checked the order, the sum and what had been confirmed.
Meanwhile the hashes were bundled, moved, renamed, given expiries, and grown to pages and back. In three runs of 30 to 45 s, all 28,734 reads were answered and right.
The counter's server was killed three times, paused twice, and cut off from half of the servers three times. Members were killed twice and paused 24 times, for up to 2 s.
A fourth run, with both fixes and with orderly stops too, answered 2,691 more.

## What is left

1. **Nothing limits a query's requests to one server to ten.** Its rounds are bounded, and each retry after the second pauses, for up to 20 ms or 320 ms in a crowd. So only the deadline bounds those. A limit of ten would fail the queries that wait out an election.
2. Keys that are written constantly, by commits that rely on an expiry within 2 s, can't be told as of a stamp. So a query of two such rate limiters takes locks, and five or six rounds.
3. A lock ends after 0.8 s, so keys that keep expiring can't be read if cells' clocks are further apart. Older commits may pass it after 50 ms, and fail a query whose rounds are slow ([bug 527](bugs/527-older-commit-passes-in-the-last-round.md)).
4. When the first candidate restarts, leaders return to it within 0.25 s of each other, and overtaken queries may pause meanwhile. Nothing tells an operator which counter is in use, or that entries go without stamps.
5. The simulation: 20,000 seeds, and the three bugs of our own conditions that only scripted and unit tests catch. `PastOverlooksExpiry` needs a checker that orders a write after an expiry which its client has seen.
6. The study's model doesn't cover the departures above, and the counter hasn't served 133 real leaders.

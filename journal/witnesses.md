# How can a router hear the second server itself?

**The problem.** Every answer needs [word from two servers](frozen-clocks.md) of its cell. A server's *check* gets that by waking two processes for nearly every visit, and [left about 74%](cheap-checks.md) of the rate of a router that trusted clocks.
An unsafe trial, in which the router pinged the second server, got 94 to 98%. It compared no logs and no processes.

## The rule

Every reply to a read has its server's *word* (`wire/src/word.rs`, which has the argument). The router holds an answer aside until a *witness* bears it out: any reply of another server of that cell, to any of the process's threads, that was asked for after the query began.
It is the check's own comparison, made by the router. If it fails, the router asks the same server again, with a check.

| question | options | why |
|---|---|---|
| How does the router know that the answerer has every write? | A log entry names the readers, and writes wait for them all. **Or the two logs are compared.** | The first keeps every write waiting for the slower follower, and needs a new entry. |
| What if the witness has taken a write since the answer? | Ask again. **Or the word lists two bytes of each of its last 12 changed keys.** | We estimated 5% of visits without the list, and didn't build that. With it, one query in 1,000 asks again. |
| How do the two show that they accept each other? | Each names the other's incarnation. **Or both give the XOR of their two fencing tokens.** | The tokens are just what a check's messages depend on, so no new argument is needed for old disks, exclusions or replaced seats. |
| What waits? | Each key. **Or the whole reply, before its query sees it.** | Redirects, rounds, snapshots and bundles then needed no change. |

## What each variant gave

[A patch](runs/witness-variants.patch) has the switches. These are three alternating runs of 2 s on 32 quiet cores, with 48 servers, `builtin:tallow,scale=0.3,hours=3`, one gateway of 8 threads and 64 waiting clients. No answer was wrong.

| | thousand a second | CPU in µs: servers + gateway | pings | messages of checks | servers' wake-ups |
|---|---|---|---|---|---|
| trusting clocks | 20.0, 20.1, 20.0 | 676 + 362 | 0.42 | 0.12 | 4.3 |
| checks | 15.8, 17.7, 16.0 | 958 + 423 | 0.38 | 3.67 | 6.8 |
| witnesses, with a ping always under way to each visited cell | 17.9, 16.5, 17.6 | 718 + 409 | 1.09 | 0.22 | 4.9 |
| **witnesses, with a ping only if no other replica was asked by the time of the answer** | 18.1, 18.9, 18.1 | 717 + 404 | 0.48 | 0.23 | 4.6 |
| the same, and visits avoid the replica that was asked last | 17.5, 17.9, 18.2 | 714 + 410 | 0.39 | 0.23 | 4.7 |

So the default has 91% of the trusting rate, where checks have 80%. The gateway's threads were the limit. Runs on 150 servers, and of `bazaar`, were spoiled by a contended host, and one with 200 gateways ran out of time.

The rest was measured on four cores of a crowded machine, so trust its counts, and no difference in time under 25%. This has 24 servers and a smaller trace, in two runs.

| | checks | witnesses |
|---|---|---|
| one gateway at 500 a second: CPU; p50 in ms | 1,892 + 615; 2.05 | 1,430 + 660; 1.23 |
| 100 gateways at 500 a second in all | 2,036 + 991; 1.98 | 1,827 + 1,186; 2.17 |
| 100 gateways with one waiting client each: a second | 1,400 and 1,100 | 600 and 700, with 5 errors |
| and their pings; messages of checks | 3.6; 5.0 | 11.0; 1.3 |

A witness is shared by one process's queries, and a check by one server's readers. **So a router uses witnesses if it is busy, or is one of at most eight.** In a crowd of routers on 24 cells or more, it keeps to checks. Both borders are guesses.

The simulation found one more case. After a surge, a quiet router's pings kept the network full at 70% of the load, since they rise as its queries overlap less. It now keeps to checks while its reads take 10 ms or more.

## Witnesses for bundles

[Bundles](two-servers.md) came with a check for every read. Now a word also says which of its peers' sessions the server has fenced, and a reply with copies lists the processes whose word counts for them.
Such copies aren't known to have held together, so one that is newer than the query costs a second round. So only a busy router's first request goes without a check.

Each row has alternating runs on one cluster of 48 servers, with a new gateway of 8 threads for each, and 64 waiting clients, on 32 cores. No answer was wrong.
The host took about a core on average beside `tallow`, so compare only within a workload.

| | witnesses | thousand a second | CPU in µs: servers | gateway | requests | keyless messages |
|---|---|---|---|---|---|---|
| `tallow,scale=0.3` | not for bundles | 14.7, 13.9, 12.2 | 1,019; 1,015; 1,070 | 385; 386; 399 | 1.7 | 2.2 |
| | **for all** | 16.4, 14.9, 15.0 | 869; 879; 895 | 375; 380; 385 | 2.0 | 1.1 |
| `bazaar,scale=0.3`, while it still gathers | none | 9.4, 10.5 | 1,532; 1,578 | 476; 488 | 5.4, 4.7 | 7.2, 6.6 |
| | not for bundles | 6.0, 10.2 | 1,541; 1,353 | 720; 467 | 7.8, 4.9 | 5.0, 4.1 |
| | **for all** | 10.2, 10.9 | 1,234; 1,222 | 547; 466 | 6.2, 5.6 | 3.9, 3.1 |
| `random,scale=0.1` | none | 10.6, 10.4 | 1,585; 1,649 | 596; 618 | 15.6 | 8.9 |
| | **for all** | 12.5, 13.6 | 1,060; 1,025 | 607; 579 | 16.1 | 1.2 |

So witnesses stay. That trial used them for quiet routers' bundles too. At 4,000 `tallow` queries a second it then sent 2.7 requests for each, which is why those keep their checks.

One more run of that trial, beside Redis, gave 12,080 a second against 22,215, while the host took up to 6.8 cores from Huddle and none from Redis.

A local profile of the gateway was flat: 44% kernel, 10% allocator, and no function of Huddle's over 2%. Passing a bundle through without work for each key could save about a sixth, by our estimate. It wasn't built.

`IgnoreWitnessFence` and `CountUnnamedWitness` are caught by scripts in the node's `vouching.rs`. The simulation catches the second in 2 seeds of 150, with `--freezes --ambushes --bundles --peers`, and missed the first in 600. The second later needed [an ambush of its own](two-servers.md#planted-bugs).

## Keeping to one replica

A fixed favourite would triple one server's reads: `--reads leader` took the busiest server's CPU from 28 to 53 µs a query. So a process draws its favourites again every 20 ms, by load, and leaves one that owes a thread four reads.
The trial rotated them without regard to load.

| CPU in µs: servers + gateway; the busiest server's | the least busy replica | a favourite |
|---|---|---|
| `random` on 48 servers and four cores, with witnesses | 1,620 + 633; 50 | **1,263 + 507; 43** |
| the same, with checks | 2,806 + 666; 71 | 1,918 + 441; 52 |
| `tallow` on 32 cores, with a ping always under way | 718 + 409; 25 | 677 + 423; 22 |

In the first row the rate rose from 2,100, 1,300 and 1,600 to 2,700, 1,800 and 2,000. On `tallow` it gained nothing, and visits to one replica don't witness each other. **So only a busy router's wide queries keep to one.**

## What leases are left for

`--trust-clocks` gained 10.5% in the first table, which is just at the border that we had set. It is deleted, and no answer rests on a lease.

- **A write no longer waits for the slower follower,** nor for a dead one's lease to end. By `scripts/stalls.py`, a follower that was killed, paused or cut off stopped writes for at most 0.04 s in three runs, where it had been 0.6 s.
- We first removed that wait altogether. It was also the cell's flow control: a flood of slow entries then caused an election. A leader now waits only while a follower with a lease lacks a megabyte.
- We also removed the leader's question to a late follower. Its answer frees the window of appends, so a follower with a slow disk fell behind. It is back.
- A follower's time of completeness now needs a grant at which it held all that its leader had applied.
- We built a wait for changes of the capacity, and no test missed it when it was taken out. The coordinator waits for every server to hear of a lower one.

## Writes

These are for one `SET` of a lone client, on 18 servers, in two runs. 0.5 had 19.5 to 20.3 wake-ups, of which 2.0 were the gateway's.

| wake-ups | servers | gateway |
|---|---|---|
| the guard pings three cells, with checks | 23.0, 23.1 | 4.5, 4.7 |
| and the commit's own entry counts for its cell | 20.7, 21.6 | 3.9, 4.1 |
| **and pairs of pings replace the checks** | 18.2, 17.9 | 4.4, 4.2 |

In three alternating runs on the crowded machine, with data in memory and our build without link-time optimization, a lone `SET` got 848, 1,076 and 1,404 a second, and 0.5 got 1,707, 1,181 and 1,177.
So **we haven't shown it to be as fast again.** The gateway takes 210 µs for 0.5's 96, since it now sends the four pings itself. Pipelines had 55% of 0.5's rate.

**Pipelines don't lose to the guard.** One of 1,000 `SET`s is a commit across all six cells. It takes 11.4 log entries where 0.5 took 6, and waits for two in turn. That is the price of its order, and is unchanged.

## Tests

The simulation's `--siblings --freezes` catches `ForgetWitnessReach`, `ForgetAnswerersReach`, `OverlookLastChanges` and `CountEarlierWitness` in 3 to 6 seeds of 60. Its clients caught `WitnessForDeposedLeader` and `WitnessWithoutBond` in none.
So its wide mode, and the replica's own, now judge after every step whether *any* server's word would bear out one that lacks a write. That catches them in 8 and 16 seeds of 30. Scripted tests catch those two as well, and `CountUnloggedCommit`.

# What may an idle server leave unsaid?

[Later changes](fewer-wake-ups.md#idle-servers) halved what this page left, and replaced some of its rules for keepers and pings.

**The problem.** An idle server woke 35 times a second, and 399 of them took 1.8 cores. A busy server does the same work beside its queries. The aim was a quarter, with the same safety and the same times for noticing faults.

**That is missed: it takes 74% of what it did.** [The figures](a-writes-wake-ups.md#what-each-step-gains) are on another page. What is left is mostly the leaders' pings, and the last section says why they stay.

| messages a second that an idle server gets in a large cluster, by our count | before | now |
|---|---|---|
| pings and pongs | 13.3 | 13.3 |
| clocks: questions, answers and votes | 12.5 | 5.5 |
| keepers' words | 2 | 0.3 |
| greetings, heartbeats and their replies | 3.3 | 3.3 |

## Clocks

Every 2 s, a server asked its two peers, six outsiders and three tellers for the time. It now asks its peers, two outsiders and one teller, in turn, while it is *calm* (`node/src/agreed_time/calm.rs`). That needs all of these:

- The cluster has tellers, so over nine servers.
- All eleven have answered within 7 s, and all who were asked in the last round have answered that.
- Each clock, each teller's majority, and the time by which any cell deletes keys are within 10 ms of its own clock.
- Its own clock hasn't stepped or drifted, its time isn't in doubt, and no order to accept the clocks waits.

An answer that ends the calm brings a whole round within 50 ms.

**Why nothing is noticed later.** Outsiders never set a cell's time. They only put it in doubt.

1. *A change inside the cell* is seen as before, since the peers are always asked. The whole round follows before the server trusts a clock that has stepped.
2. *A rival among the outsiders* needs as many clocks as agree with the cell. With three inside, that is five of the six. So any two outsiders include one of the rival's.
3. *A rival majority* needs two of the three tellers. One that works reports it, as the others do. If the one that is asked is wrong, or is silent, this is noticed one round later.
4. *A teller's count* keeps each vote for 7 s, and gets one every 6 s. A server whose clock is over 10 ms from the majority's isn't calm, and votes in every round. So a vote that is up to 6 s old is one that still agreed.
5. *A cell that runs ahead* isn't calm either, so the tellers hear its time in every round, and each calm server hears one teller. A leap is still announced at once. What may go unseen for a round is a lead of under 20 ms, where the promises allow 50.

A teller that restarts in a calm cluster hears half of the seats up to one round later than it did. Until then it says that its count isn't complete, as before.

Asking everybody a third as often would save as much, but a rival would go unnoticed for 6 s. `many_clocks::a_calm_cell_asks_two_outsiders_…` has the test, with the planted bug `StayCalm`. The simulation's clocks drift too much to be calm often.
Our first test expected a doubt after six outsiders had leapt. Clocks that have leapt back no rival, so it now counts the questions.

## Keepers

A leader [tells six keepers](roll-calls.md#disks-that-have-all-gone-back) how far its log has got. It told one for each batch, all six after a lull of 100 ms, and all six with each heartbeat. With 133 cells, over a third of the writes follow a lull.

| when | before | now |
|---|---|---|
| a batch | one, in turn | the same, before the reply |
| a batch after a lull | six | two: one in each of the two cells, since either may be dead |
| a heartbeat after six batches or more | six | none: each has just had its turn |
| a heartbeat with other news | six | six |
| a heartbeat without news | six | one, in turn, in case a word was lost |

So every confirmed write still has a trace outside its cell before its reply, and all six have it within 2 s, where it was 1 s. A lone write is now as well covered as the last of a run always was, and by two keepers instead of one.
No promise rests on keepers: they only help once all three disks have gone back.

A keeper saves what it has heard once a second, in two files. That started two threads, and created, synced and renamed files. It now overwrites them in place on a pooled thread, if they keep their length and lie in one sector.

## Why the pings stay

A leader pings every 100 ms, and a lease lasts 600. These were worked out, and not built.

| option | saves | why not |
|---|---|---|
| Ping every 200 ms while the log is quiet. | half of the pings | A leader that stalls is deposed after 400 ms instead of 500, and a follower stops being ready after 190 ms instead of 290, even with a better count of its lease. |
| Lengthen the lease while it is quiet too. | two thirds, or more | A death is noticed later. Every restart must wait out the longest promise that it may have made. |
| Followers answer in turn. | a quarter of those messages | The margins could stay, but pongs are already the cheapest wake-ups. |
| Send heartbeats and greetings with a ping. | about a tenth of what is left | It is 0.1 core on 399 servers. |

A quarter needs the second. But no cell of a cluster in use is quiet: Tallow's take 225 writes a second each, and 10 in our benchmark on 399 servers. So it would buy slower failovers for a saving that only an unused cluster has.

## What another model tried

It read the keepers' and clocks' changes, the kernel's timer and the spared turns, and found no hang and no weaker promise. It tried no wrong clocks.
On 12 real servers, it killed a cell just after a lone write, with one of its two keeping cells, and restored all three disks from before that write. The cell served nothing, whichever keeping cell was dead.

Some slack is gone. For up to a second after a lone write, two keepers have its trace, where six had. If both are down when all three disks go back, the cell serves the old value. The last write of a run always had only one.
A server's synced map is overwritten in place too. A disk that tears a sector would leave it failing its checksum, and so missing.

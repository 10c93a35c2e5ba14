# 80. With no fault, one write to a loud set ran out of time

**Partly fixed.** Found by the reviews and tests of 0.4.

**How it showed.** Once, in the audit's `written_set_limited` with seed 4711, while a server waited for its core 89% of the time.
With eight busy loops on the core of the set's leader, four writes failed. Its followers' leases kept lapsing, but they held no election for 21 s.

**Cause.** A starved leader pings just often enough to keep its lead. Routers' complaints don't move it, since it takes their silence for its own slowness.

**Fix.** A server measures how long its thread has work and doesn't run (`crates/server/src/waits.rs`). A leader that waits for three quarters of the time tells its followers.
One that waits little, and gets three times its share of a core, offers to lead, and the leader hands over (`crates/cell/src/starvation.rs`).
Where all are short of CPU, nobody offers. A server that has handed over makes no offer for 30 s, which doubles while that keeps happening.

With those eight loops, and followers on cores of their own, another server led after about 2 s. With the whole scenario on eight cores, all three waited alike, and the leader stayed.
The scenario itself then passed once on eight cores, though its longest write took 2.0 s.

**Test.** `a_starved_leader_hands_over_within_two_seconds`, and two tests against needless changes beside it, in `crates/node/tests/cluster/starving.rs`.

**Review.** A review stopped a real leader, and then a follower, for nine tenths of the time, in spells of 0.2 to 0.9 s. The leader handed over once each time, the follower caused no election, and no write failed or waited over 0.7 s.

**Cost.** Two messages in version 7, and one read of `/proc` every 100 ms. A leader that waits for only a little over three quarters of the time takes longer to notice, and one that waits less stays.
If the lead itself starves whoever has it, it changes hands 11 times in the first five minutes, and then ever more seldom.

## Writes to a key that many gateways use

[The audit of 0.6](../runs/0.6-audit.md) failed `full_script_turns` and `written_set_limited` with spare CPU. We found three ways in which such a write starved. Each test was seen to fail.

| cause | fix | test, in the node |
|---|---|---|
| A plain write waited for every older script's turn. | It passes those that are still in line. | `a_plain_write_waits_for_one_turn_however_many_scripts_are_in_line` |
| Its key was copied while it waited, and the next turn began while it revoked the copy. | In 0.7, nothing is copied while a write to it waits at the gate. Granting nothing during a turn hadn't been enough, since grants pass between two turns. | `a_key_is_not_copied_again_while_a_write_to_it_waits_for_a_scripts_turn` |
| Until a new leader had a holder's list, each write revoked anew, and kept the earlier ones waiting. | An open revocation serves for all. | `a_busy_key_is_written_while_a_holders_list_is_still_to_come` |

**What is left.** Neither scenario has been run with these fixes. Before them, `written_set_limited` failed on five cores, where its leader waited for a core 82 to 94% of the time.
We had suspected revocations, but with a tenth of the load a trace showed under 0.4 s for those. Slow writes spent 0.6 to 1.6 s at the gate, probably behind the holds of queries that writes had overtaken.

**It still shows on a crowded machine.** At `8703e1e8` the scenario failed twice of twice, with 6 and 8 writes out of time, and about 300 answered. It had five cores, and the machine's load average was 90 to 260. We didn't trace that.
One run of `30f53588` gave nothing to compare with: it ended early, still waiting for a restarted server.

## In 0.7

We traced each write at its leader, in `written_set_limited` on six cores that builds shared. Servers waited for a core 67 to 87% of the time.
Nearly all slow writes spent 0.7 to 1.5 s at the gate, behind the holds of older queries, and a few as long behind revocations. A round of such a query took over 250 ms, so its hold lasted the whole second, and the next query's followed.
The cells also had about 5 to 35 elections in 40 s.

| build | writes that failed with no fault, in each run |
|---|---|
| 0.6 | 3, 0, 0 |
| `a37e8629` | 8 |
| `e6164481` | 11, 13 |
| with this release's fix | 18, 6; in a development build 15, 23 |
| and the limit on bytes allows for no wait | in a development build 15 |
| and a query gives its hold up after 80 ms of waiting for another cell, as in 0.6 | 10; in a development build 8 |
| and a write ends the holds in its way after 0.75 s | 4; in a development build 7 |
| and a new hold lets the writes pass that have waited for 0.1 s | 9, 4 |

**So it is worse than in 0.6,** probably because every `MGET` is now [a snapshot](228-mget-is-no-snapshot.md), and so may hold its keys. We kept none of the last four rows, since none cures it, and the noise is as large as their gains.
The second of them undoes a part of [bug 396's fix](396-mixed-writers-starve-a-read.md), the fourth failed that bug's test, and the third lets writes overtake a query without bound.

## Holds end for a write that has waited

We came back to the third of those, with two changes (`interrupt_holds`, in `cell/src/committing/gate.rs`). Only a write of one share ends holds, and only if nothing else is in its way.
And all of the cell's holds end together, at most once in 0.75 s. So the waiting writes pass in one batch, and a query is overtaken at most that often.

Runs in turn had been too noisy to judge. These ran side by side, on the same eight crowded cores, with 16 library clients and no fault:

| in three runs | before | after |
|---|---|---|
| writes that failed | 17, 13, 10 | 2, 0, 1 |
| writes that were answered | 113, 116, 101 | 160, 184, 120 |
| reads that failed, of 530 to 900 | 13, 21, 20 | 25, 6, 38 |

In two such pairs, 0.6 failed 6 and 5 writes, against 15 and 12 before this change.

**Test.** `nor_do_slow_queries_that_began_before_it`, in the node's `snapshots.rs`, failed before.

**Cost.** A query whose rounds take most of a second may be overtaken until its deadline.

**What is left.** A commit across cells still yields to every older query, so `nor_do_they_keep_a_commit_of_two_cells_out` is expected to fail. And servers that get only a few per cent of a core hold elections.

## In 0.8

[Stamps](../stamps.md) have replaced the holds, so a query of hot strings delays no write. One that must lock its keys takes its rank only two rounds earlier, and no younger one joins a lock for which a write is waiting.
A commit across cells now outlasts an endless line of locks whose ranks are 0.5 s old, but not one whose ranks are 1 s old. Only a query's deadline bounds its two rounds, and on crowded cores they can take that long.
So `nor_do_they_keep_a_commit_of_two_cells_out` is still expected to fail, though only large collections and keys that keep expiring are now locked. `written_set_limited` passed once with seed 4711, on a machine whose load average was over 100.

## Servers that didn't all become ready

The scenario once failed in CI with five servers "still waiting" after a fault. We suspected a cell that stayed down. But the audit asks each server in turn, and needs one sweep in which all are ready.
None was stuck: each lost its lease for a moment, again and again, with no fault too.

A follower's lease lapses once a ping's round trip takes about 0.2 s. A server's turn took 0.3 ms of CPU, but 10 to 30 ms with its waits for a core, and some took 300 ms. Round trips averaged 0.2 to 0.3 s.
Long turns, followers that lag and the limit on frames in a turn were wrong guesses: counters showed each to be rare.

| a server's share of a core | time that it was unready, in 0.6 | in 0.7, side by side |
|---|---|---|
| 2 to 3% | 41, 56% | 56, 47% |
| 3 to 16% | 2.3, 2.0% | 13, 9% |

With 4% of a core, no sweep succeeded in 60 s, as in CI. There the case had run beside the builds and the simulation, which didn't yield to it. It now has the machine to itself, and its 70 client threads use all that they get.
In the three pairs above, servers were unready 5.2, 4.6 and 11% of the time before the change of holds, and 1.9, 1.4 and 10% after it. `loud_sets` and `loud_sets_limited` passed on such cores, where no wait for all servers took over 3.5 s.

## A fresh rank for slow queries

We tried a new rank for any query that locks over 0.5 s after it took its last, which bounds how old a lock can be. It worked in a scripted test.
It wasn't kept, since [the line for a busy key](../the-line-for-a-busy-key.md) needs the opposite: a query that has waited out that line must not join it again.

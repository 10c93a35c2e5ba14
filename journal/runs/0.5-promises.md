# The check of the promises, for 0.5

[The check](../../checks/promises/check.py) records what clients send and get back while real processes fail, and judges [each promise](../../checks/promises/LIST.md) by that record.
Every run is listed here, and none was repeated to make it pass. Bugs have the numbers of `journal/bugs`.

## 0.4 (`6001281`), seed 51101

2027-01-05, before any fix: a release build, `--at-once 6`, on 32 cores that builds also used. A scenario was scheduled up to 1.03 s late.
All 31 scenarios finished. Of 117 promises, **100 were kept, 10 were broken, and 7 weren't exercised.** The same ten broke with seeds 1 to 5, and no breach is new.

| promise | scenario | what happened | bug |
|---|---|---|---|
| B10 | `fanout` | Beside cuts, 4 queries reported other counts than the capture shows, such as 7 servers for 6. | 23 |
| B12 | `frozen_clock` | 3 old values | 42 |
| B12, B15 | `same_id` | 10 old values; 5 keys lost a saved write | 4 |
| B13, B14, B15 | `former_holder_in_upgrade` | 15 old values; 10 keys lost a saved write | 6 |
| B14, B15 | `two_old_disks` | 10 old values; 5 keys lost a saved write | 9 |
| B14, B15 | `replace_then_old` | 20 old values; 5 keys lost a saved write | 1 |
| B16 | `flood` | A server that was paused for 10 s hadn't caught up 60 s later. | 62 |
| G6 | `two_down` | Beside a dead cell, a mixed pipeline and a healthy key in front of one each took over 8 s. | 66 |
| G7 | `two_down` | 4,000 `SET`s failed after 5.9 s, against 3 s. | 66 |
| G7 | `two_down` | A script failed after 5.2 s, against 3 s. | 68 |
| G20 | `limits` | 20 `DEL`s of 60,000 keys took a gateway with buffers of 32 MiB to 742 MiB. | 46 |
| G20, S1 | `flood` | A gateway took 1,398 MiB, against 1,024. | 46 |

P7 wasn't exercised, since no mirror held a copy while its server was full. The other six had no scenario.

## The six promises that had no scenario

[`further.py`](../../checks/promises/further.py) now has one for each. The library's needs [a program](../../checks/library-front/src/main.rs) that puts it behind a socket:

    cargo build -p huddle -p huddle-library-front
    sudo HUDDLE=target/debug/huddle LIBRARY=target/debug/huddle-library-front checks/promises/check.py --only library

With seed 1, 0.4 kept all six. Each scenario was also run with a sabotage, and then objected.

| promise | scenario | what it judged | the sabotage |
|---|---|---|---|
| R1 | `library` | 1.06 million reads of keys and 36,554 saved writes, by three programs with the library and one gateway, through 18 kinds of fault | The library calls an unknown outcome "not applied". |
| G25 | `zones` | The gateway's own zone had 98% of its visits, and 1% once that zone's replies took 0.3 s. | A `--domain` that no server has; `--reads leader` |
| O18 | `new_certificates` | 24,941 requests during three rounds of restarts. None failed, and the old certificate was then refused. | Servers go on trusting the old authority. |
| O19 | `new_addresses` | Two gateways that missed the move of every server served again. | Their seeds name only an old address. |
| K4 | `imports` | 153 imports of 16 databases under faults, each compared with Redis, with its counts | `--only-missing` is added. |
| C3 | `loud_sets` | Five gathered sets that turned loud were each copied within 0.02 s. | `--copies 0` |

With seed 51101, five were kept again, and `zones` broke `near`: the own zone had 75% of the visits, where it asks for 80%. The check was wrong.
On the busy machine, dozens of reads took several times the usual 1.4 ms, and after each a gateway [rightly](../../docs/operating.md#choosing-who-answers-a-read) reads elsewhere for a while.
It still asks for 80%, but a shortfall that such reads explain is now no case at all. `loud_sets` likewise judges only while the servers are busy enough for a set to be loud.
The new `zones` passed with that seed (98%), and still objected to its sabotage (27%).
The first run of `library` broke `whole` through a mistake of its own program, which took an absent hash for an error. That was mended.

## What 0.4's documents admit, tried on real processes

[`admitted.py`](../../checks/faults/admitted.py) has a case for each of six wrong answers that had only been read about. All six are real: bugs 89 to 94.
These were not tried: two runs of `init` at once, which risk no data; expired copies in a paused mirror, and a directory that outgrows its reservation, which no client can see;
and the expiries of fields in an import, which need Redis 7.4.

## 0.5 (`7f2e70c`), seed 77203

2027-01-05, after the last fixes: a release build, `--at-once 10`, on 32 cores that other tests also used. A scenario was scheduled up to 0.71 s late.
All 31 scenarios finished. Of 117 promises, **106 were kept, 4 were broken, and 7 weren't exercised.** No scenario saw an old value or a lost write, and each breach was seen in 0.4 too.

| promise | scenario | what happened | bug |
|---|---|---|---|
| B16 | `flood` | A server that was paused for 3.5 s hadn't caught up 60 s later. It was ready once the flood stopped. The longer pause and the empty disk were then not tried. | 62, by its symptom |
| G7 | `two_down` | A script failed after 5.27 s, against 3 s. Its read was answered after 2.3 s, and its swap then had a whole deadline of its own. | 68, a part that its fix leaves |
| G20 | `limits` | 20 `DEL`s of 60,000 keys took a gateway with buffers of 32 MiB to 758 MiB. | 46 |
| G20, S1 | `flood` | A gateway took 1,665 MiB, against 1,024. | 46 |

P7 again wasn't exercised. The six further scenarios ran beside these, with the same seed, and none found a breach. R1, O18, O19, K4 and C3 were kept.
G25 wasn't exercised in full: the gateway's own zone had 68% of its visits, which 17 slow reads made no case. It had 1% once that zone was slow.

## 0.5 (`b656974`), seed 62417

2027-01-05, before the second set of fixes: an optimised debug build, `--at-once 6`, on 32 cores that builds also used. The load average reached 160, and a scenario was scheduled up to 1.90 s late.
All 31 scenarios finished. Of 117 promises, **107 were kept, 3 were broken, and 7 weren't exercised.** No scenario saw an old value or a lost write.

| promise | scenario | what happened | bug |
|---|---|---|---|
| B16 | `flood` | A server that came back empty hadn't caught up 60 s later. After pauses of 3.5 and 10 s, one took 46 and 22 s. The machine was at its busiest then, but this broke in the runs above too. | 62, by its symptom |
| G20 | `limits` | 20 `DEL`s of 60,000 keys took a gateway with buffers of 32 MiB to 756 MiB. | 46 |
| G20, S1 | `flood` | A gateway took 1,361 MiB, against 1,024. | 46 |

G7 was kept: the one script failed after 2.95 s. Bug 68 is still open. P7 again wasn't exercised.

The six further scenarios ran with the same seed, and none found a breach. R1, O18, O19, K4 and C3 were kept. On the busy machine, 27 slow reads made G25 no case (57%).
So `zones` ran once more when it was calmer, and **G25 was kept**: the gateway's own zone had 100% of its visits, and 1% once it was slow.

### What the check doesn't combine

These ran beside it, with the same seed and judge. They aren't in the repository. Their clients also raced for moving keys with `SADD` and `SPOP`, `SET IFEQ`, and `SET NX` and `GETDEL`.
No record had a wrong answer.

| faults, under load | outcome |
|---|---|
| Cells fill and empty while their servers mirror, beside faults and a drain | **P7 was kept**, in 726 samples of a server that was over 90% full and held copies. |
| An upgrade from 0.4 by `SIGKILL`, with a fault after each step, and orders between | No breach |
| 16 freezes of servers and gateways with their clocks, beside copies, mirrors and moves | No breach. A first run ended early: two paused processes got a `SIGHUP` just as the shell that had started it ended. |
| Two machines with one id take turns, 7 times | No breach |
| On ext4: an order, and at once a power cut or a cut-off, and an old or empty disk | **[Bug 102](../bugs/102-copied-folder-is-not-synced.md): P12 and B16 broke.** Two folders that had been restored a minute before were lost in a power cut. With a `sync` after each restore, none was. |
| The coordinator is rebuilt while its hosts are dead, paused or cut off, and they return | Only `one_owner` objected: see below. |

A case for bug 102 alone also loses saved writes (B1, B15), in 0.4 too.

`one_owner` found up to four more items than keys in 8 of 10 runs with rebuilds, which had various seeds, and one more in the run with `sync`. A server's `items` include tombstones,
which can't go home once the check has paused moves. In the six runs that looked, writing to deleted keys removed 13 of the 15 extra items, so those were tombstones.
The other two aren't traced: not every deleted key was tried.
Six more runs had each leader list the keys that it owned at the end. No key was in two cells, and all 12 extra items were tombstones away from home.
Two of those runs then resumed moves, and their tombstones were gone in 18 and 20 s.

## 0.5 (`387f6ec`), seed 83059

2027-01-05, after the second set of fixes: a release build, `--at-once 8`, on 32 cores that other tests also used. The load average passed 250, and a scenario was scheduled up to 1.36 s late.
All 31 scenarios finished. Of 117 promises, **110 were kept, 1 was broken, and 6 weren't exercised.** No scenario saw an old value or a lost write.

| promise | scenario | what happened | bug |
|---|---|---|---|
| B16 | `flood` | Four connections of one gateway got no reply in 60 s, the last 30 of them after the flood had ended. | 114, which is new |

The earlier breaches are gone. In `flood` a server caught up in 7, 13 and 8 s, and a gateway took 390 MiB. In `limits` it took 82 MiB. P7 was exercised, and kept.

The six further scenarios kept R1, G25, O18, O19, K4 and C3. The six that the check doesn't combine ran too, with the same seed. None of the twelve had a wrong answer, but three objected:

| promise | scenario | what happened | bug |
|---|---|---|---|
| G7 | `loud_sets` | One `MSET`, sent just after a cut, failed after 4.5 s, against 3 s. | 114, by its symptom |
| G7 | Two machines with one id | One `MSET` failed after 4.2 s. | 114, by its symptom |
| B6 | Rebuilds | `one_owner` found 741 items for 740 keys, as tombstones made it do above. This one wasn't traced. | |

### Bug 114

The busy machine doesn't explain it. The first try of a fence had no pause after it. If its connection took nothing, it was tried again in the same turn, and that thread of the gateway spun.
Six shorter floods ran to find this, and requests hung in three. Profiles of two spinning threads showed the loop.

A build of `16bef68` with a pause there then ran, once each and with the same seed: `flood`, three shorter floods, `loud_sets`, and the two machines with one id. None found a breach.
The whole check didn't run on that build.

## 0.5 (`58d6a1b`), seed 94121

2027-01-05, after the fix of bug 114: a release build, `--at-once 8`, on 32 cores that other tests also used. The load average was 48 at the start and 12 at the end, and a scenario was scheduled up to 0.55 s late.
All 31 scenarios finished. Of 117 promises, **111 were kept, none was broken, and 6 weren't exercised.** In `flood` no request hung, a server caught up in 3, 3 and 12 s, and a gateway took 371 MiB. In `limits` it took 75 MiB.
No fault of one server stopped its cell for more than 1.56 s. Beside a dead cell, a pipeline of writes took 3.21 s, which is within the check's slack.
The six that weren't exercised are R1, G25, O18, O19, K4 and C3. Their further scenarios didn't run on this build.

## 0.5 (`c2a76fd`), seed 40927

2027-01-05, before the third set of fixes: a release build, `--at-once 9`, on 32 cores that builds and other tests also used. The load average reached 167, and a scenario was scheduled up to 1.42 s late.
All 31 scenarios finished. Of 117 promises, **110 were kept, none was broken, and 7 weren't exercised.** In `flood` a server caught up in 16, 13 and 10 s, and a gateway took 376 MiB.
No fault of one server stopped its cell for more than 1.50 s. P7 wasn't exercised.

The six further scenarios kept R1, G25, O18, O19, K4 and C3. But `new_certificates` broke P21 once, and **the check was wrong.** A gateway was restarted within 30 ms, between a client's `WATCH`
and its `MULTI`. The client connected again, and sent a transaction that watched nothing. It now sends none on a new connection, and the judge is unchanged.
Beside 40 such restarts, the old client "broke" P21 12 times, and the new one never.

## 0.5 (`88efb14`), seed 27653

2027-01-05, after the third set of fixes: a release build, `--at-once 9`, on 32 cores that other tests also used. The load average was 58 at the start and 232 at the end, and a scenario was scheduled up to 0.84 s late.
All 31 scenarios finished. Of 117 promises, **111 were kept, none was broken, and 6 weren't exercised.** In `flood` a server caught up in 3, 4 and 3 s, and a gateway took 367 MiB. In `limits` it took 78 MiB.
No fault of one server stopped its cell for more than 1.41 s. Beside a dead cell, a pipeline of writes took 3.21 s, which is within the check's slack. P7 was exercised, and kept.

Five of the further scenarios then ran with the same seed, and kept G25, O18, O19, K4 and C3. `library` didn't run, since its program wasn't built, so **R1 wasn't exercised.**

## 0.5 (`68fcb61`), seed 58211

2027-01-06, before the fixes of bugs 134 and up: a release build, `--at-once 4`, on 10 cores of a busy machine. Of 117 promises, **111 were kept, none was broken, and 6 weren't exercised.**
The further scenarios kept those six, R1 among them. No fault of one server stopped its cell for more than 1.3 s, or 1.99 s on a lossy link.

The same tester's own load and checker found no wrong answer in 16 million values read, 550,000 confirmed writes, 330 faults and 867,000 moves.
But testers broke promises with loads and orders that the check doesn't have: P15, P20, P22, P24, P26, P28, O6, O7, O11, S2, A1, G1 and G18 among them. Those are [bugs 134 and up](../bugs/README.md).

## 0.5 (`08aba5d`), seed 36187

2027-01-06, after the fixes of bugs 134 to 162: a release build, `--at-once 9`, on 32 cores that other tests also used. The load average reached 623, and a scenario was scheduled up to 1.03 s late, which widens the check's allowances.
Of 117 promises, **110 were kept, none was broken, and 7 weren't exercised.** In `flood` a server caught up in 13, 10 and 13 s, and a gateway took 408 MiB. No fault of one server stopped its cell for more than 1.45 s.

Five further scenarios kept G25, O18, O19 and K4. **P7, C3 and R1 weren't exercised:** no mirror met a full server, no set became loud, and `library` didn't run.

## 0.5 (`f0c5a6c`), seed 80923

2027-01-06, after the fix of bug 166: a release build. Of 117 promises, **111 were kept, none was broken, and 6 weren't exercised.** No fault of one server stopped its cell for more than 1.46 s.
The further scenarios didn't run.

Seed 46819 ran on the same commit at a load average of about 200: **110 kept, none broken, 7 not exercised.** P7 was kept in a run of `tight` with seed 46820.
Three testers then broke promises with loads and orders that the check doesn't have, among them B1, B4, B8, B15, P22, P28, O11 and K4. Those are [bugs 167 and up](../bugs/README.md).

## 0.5 (`a0a76f6`), seeds 15013, 62989 and 87541

2027-01-06: a release build, `--at-once 9`, on 32 cores at a load average of 58 to 219. With each seed, all 31 scenarios finished, and **111 promises were kept, none was broken, and 6 weren't exercised.**
No fault of one server stopped its cell for more than 1.34 s, or 1.80 s on a lossy link.

The further scenarios, with seed 15013, kept O18, O19, K4 and R1. **G25 and C3 have no verdict:** seven slow reads made the own zone's 79.4% no case, and the servers were too idle for a set to be loud.

A later tester broke K4 in 2 of 6 runs of `imports`: [bug 155](../bugs/155-restore-writes-a-key-twice.md) is open in part.

The check doesn't reach [the known issues](../../README.md#known-issues), each of which still breaks a promise.

## 0.5 (`898e048`), five seeds

2027-01-06, at load averages of 100 to 320. With seeds 24419 and 50767, 111 promises were kept and none was broken. With 31873 and 71933, 110 were kept, and P7 wasn't exercised.
On a lossy link, one server's fault once stopped its cell for 2.99 s (bug 74).

**Seed 99137 broke B10, P8 and T1,** by two counts in `fanout`. That is probably the check's fault, but its record is lost. The check dates a packet by reading two clocks, and a stall between those gives the packet to another query.
Eight more runs of that scenario had no breach. With only the observer stalled, it reported 4 in 10,395 queries, and a judge that uses the kernel's stamps reported none. Both found all 53 planted ones.

**K4 was broken** in `imports`, in 2 of 6 runs by one tester and 1 of 95 imports by another: an import gave up beside a fault and moves, and said so ([bug 155](../../README.md#known-issues)).
G25, C3, P7, O18, O19 and R1 were kept. Testers then broke promises with clients and loads that the check doesn't have, among them B4, B11, P15, P22 and G6. Those are [bugs 182 and up](../bugs/README.md).

## 0.5.0 (`fc782b6`), seeds 28411, 66029 and 90847

2027-01-06, on the release's program: `--at-once 8`, on 32 cores at a load average of 51 to 316, which widens the check's allowances. **No promise was broken.** The seeds kept 110, 110 and 111, since only the last exercised P7.
No fault of one server stopped its cell for more than 1.32 s. The further scenarios, with seed 28411, kept the other six. All 97 cases of 0.4's bugs passed, as they were first written.

None of that reaches [the known issues](../../README.md#known-issues), each of which still breaks a promise.

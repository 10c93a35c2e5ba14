# The check of the promises, for 0.8

The check records what clients send and get back while real processes fail, and judges each promise of [the list](../../checks/promises/LIST.md) by that record.
A model that wrote none of the product ran it on 2027-01-10. **No run lost a saved write or gave a wrong answer.** Three cases missed a promise about waiting or refusing, and a fourth was the check's error.

**The runs shared five cores with each other and with builds,** at load averages of 100 to 250 on 32. Processes were scheduled up to 2.8 s late, and the check widens its time limits by that.
So it says little about the promised times. It also had no time for every scenario on the last commit.

| pass | commit | build | scenarios | cases of reads | of saved writes | faults and orders |
|---|---|---|---|---|---|---|
| first | `719c8426` | release | 56 | 2,031,690 | 194,018 | 385 |
| last | `94db640b` | development | 58 | 1,643,584 | 202,768 | 335 |

The first pass also ran `loud`, `flood`, `one_down`, `one_ailing`, `tangle`, `tight`, `tangled_orders`, `reshape`, `disks`, `crashes`, `surge`, `cuts` and `power`, with no breach. Their counts weren't kept, so no table has them.
Thirteen of the 94 scenarios ran in neither pass: eight of the `atomic_` ones, `recover_two_dead`, `recover_cell_dead`, `new_certificates`, `replace_then_old` and `replace_then_restart`.

**On the last commit the list's checks find 109 of 125 promises kept, 1 broken, 7 checked in part and 8 without a case.** The capacity was never passed, but no cell of `tight` became full there.

## The misses

| promise | commit | what happened | verdict |
|---|---|---|---|
| G17: an overloaded gateway goes on answering | `719c8426` | In `atomic_surge`, two spans of 3 s in four had no answer to the surging clients. Processes were 1.1 s late. The same seed passed later, as did `surge`. | Untraced, so it counts. |
| O6: a rolling restart fails nothing | `94db640b` | In one of two rolls of the main job, nine `MGET`s of one stream and two writes got `UNAVAILABLE`. A gateway had been killed 9 s before. Six rolls without other faults then failed none of its 23,000 requests. | Untraced, so it counts. |
| P31: a failed holder delays a write once | `94db640b` | In `loud`, a later write beside a deaf holder took 0.78 s, where 0.4 is allowed. It was one write of eight, and processes were up to 1.6 s late in that run. | Untraced, so it counts. |
| P33: two survivors that restart together wait | `719c8426` | In `death`, they served, twice. The logs show that a spare had taken the dead server's seat 10 s before. The scenario had stretched its wait past `--replace-after`, because the machine was late. | The check's error. |

Ten `MGET`s of one stream also failed in that run as a cell was added, and a server was killed 2 s later.
On `719c8426` and `e2d2e2c7`, three rolls under a load that the five cores couldn't carry had errors, as did the calm time between faults. We don't count those.

**The manual is weaker than the requirements in one place that no check sees.** B10 wants every server that a query read. The reported fan-out leaves out the servers behind a look at a hot key, and the observer's scenarios have no hot key.

## The main job

A second recorder, which isn't in the repository, sends reads of 20 to 200 keys in drifting groups, beside writes, transactions, scripts and expiries. Its judge looks for one order of all of them that keeps real time and each connection's order.
Faults were kills, pauses, cuts, old and empty disks, the loss of zones and of all servers, surges, added cells and rolls.

| commit | servers | reads | writes | answers judged | faults | breaches | what it adds |
|---|---|---|---|---|---|---|---|
| `719c8426` | 30 | 17,392 | 5,957 | 1,185,093 | 16 | 0 | zones, one much-written key |
| `e2d2e2c7` | 21 | 8,370 | 4,864 | 603,445 | 18 | 0 | the same, with counts of rare paths |
| `bd869dec` | 12 | 4,736 | 6,322 | 314,230 | 28 | 0 | lowered thresholds for looks and collectors |
| `94db640b` | 15 | 15,897 | 8,947 | 1,723,731 | 30 | 0 | 3,445 reported fan-outs, all as in a packet capture |
| `94db640b` | 12 | 14,470 | 8,198 | 1,231,525 | 6 | 0 | only rolls |

In each run, eight more clients gave three keys in three cells one value and a life of 1 to 300 ms. No read saw a part of such a write, or an old one.
Many of those writes were refused: 19 of 1,521 beside only rolls. We didn't keep their errors. A script with a life of 1 ms may miss its own expiry, which the manual allows.

### Whether the runs reached 0.8's protocols

The second and third runs had a development build that logged its probes. The counts are at least these.

| protocol | probe | times |
|---|---|---|
| stamps | entries were stamped; an earlier version was found; a collector merged requests | 7,232; 3,063; 120 |
| cutoffs | a query waited for one; it was refused | 264; 258 |
| enrolment | a session was banned; a router confirmed that | 24; 209 |
| fences in peers | a holder's peers had fenced it | 550 |
| twins | a holder wished for one | 2,664 |
| looks | an owner answered one | 11,712 |
| the line for a busy key | a query locked its keys; they were passed | 480; 4 |
| handing over at a restart | a peer took copies; a leader took a page of a ledger | 107; 736 |
| rolls | a wave was admitted | 10 |

Bundles of collections have no probe. A fifth of the groups mix hashes with strings, and no count tells their copies apart.

**No scenario of the list reached a look.** `loud_sets` still waited for the gateways' copies, which are gone, and a key turns hot only at a server that uses half a core.
`hot_key` replaces it. Its servers' clocks run at a fifth of the true rate, so the default thresholds are met on a small machine.

## The last changes

| change | what was tried | result |
|---|---|---|
| A flush waits for its deciding cell ([545](../bugs/545-flush-gives-up-and-tears.md)) | Its gateway was killed just after that cell's hold. The cell, whose disks were slow, was then cut off, killed or paused for 11 s. | None of 12 earlier `MSET`s was left in part. With `GiveUpHoldUnasked` planted, 6 of 9 were. Kills at a random time had caught nothing. |
| Backups and rebuilds pace their reads | 30,000 items of 2 KB were backed up, rebuilt on each server in turn and restored, while the tables were dropped from the cache. | Every value was right. Only about 80 reads went to the disk, so this is a light test. |
| The roll call | `recover_power_cut` and the other recoveries | No breach. None has the ten cells from which a roll call spares one. |
| Certificates on `SIGHUP` | Two rotations beside clients with TLS, each with a step that installed a broken certificate | None of 1,859 pairs of calls on 769 connections failed. The broken step was logged and changed nothing. |
| [Mixed batches](../mixed-batches.md), since taken out | About 400 such batches beside rivals and 15 faults, and 52,617 commands against Redis's replies | No breach. With `PauseBeforeLocks` planted, the judge found 8. |

## The soak

0.7's soak of 28 minutes had grown by 1 MiB of memory and 7 MiB of disk a minute. These two ran on `719c8426`, with no faults but the machine's. Sizes are in MiB, and summed over the servers.

| 24 servers, 20,000 keys of 200 bytes | minute 1 | 4 | 9 | 12 | 22 | 27 | 35 | 44 |
|---|---|---|---|---|---|---|---|---|
| memory | 320 | 326 | 335 | 462 | 468 | 508 | 512 | 518 |
| disk | 103 | 211 | 214 | 209 | 264 | 263 | 287 | 300 |
| copies in bundles, thousands | 6 | 15 | 27 | 29 | 35 | 30 | 31 | 30 |
| terms of all cells | 8 | 8 | 8 | 118 | 118 | 271 | 271 | 271 |

| 12 servers, 5,000 keys of 8 KB | minute 1 | 4 | 10 | 20 | 30 | 41 | 51 | 59 | 68 |
|---|---|---|---|---|---|---|---|---|---|
| memory | 404 | 421 | 424 | 429 | 432 | 432 | 435 | 435 | 436 |
| disk | 254 | 305 | 312 | 318 | 324 | 303 | 314 | 336 | 324 |

**The disk levels off.** The log's files fill up to four times what is live, and are then purged, so they swing between 6 and 10 MiB a server. The second soak writes enough to get there in two minutes.
The first writes less and swings more slowly, and we didn't see its top.

**Memory grows ever more slowly, and we didn't see it stop.** In the second soak each server's rises in steps of about 0.3 MiB. Together they took 11 MiB from minute 4 to 30, and 3 in the next half hour. That fits an allocator's high-water marks, but we took no profile.
The first soak still grew by 0.6 MiB a minute. Its two jumps came when our other runs starved it into elections, after which every server had led. The largest server had 28 MiB.

The judge found no breach in the first soak's 35.7 million answers, though 156 reads and 271 writes failed while it was starved. It found none in the second's 11.4 million, where 4 writes were refused.

## Changed tests

| test | verdict |
|---|---|
| `checks/check_guide.sh` | Stricter. It keeps every step, and adds a user's rules and the gateway's certificate. Its own gateway's `UNAVAILABLE` would also come from a broken network. |
| `deploy/alerts.test.yml` | As strict about the rules. The 80% moved into the program, where one test has a cell at 85%. Nothing tests the 95% of a cell that evicts through the metric. |
| `cmsgpack`'s smoke test | It still has every kind of length. Its large map now has numbers for keys, so no map of over 65,535 strings is packed. |
| The judge of rolls | As strict. It takes a format for active as soon as any server does, but then demands at once that every seated server's folder is raised. Twice the seeds is stricter. |
| `DismissWithoutFence` | As strict. It must still cause a stale read within 1,000 seeds. The search now passes seeds in which it breaks another promise. |
| The loud group's test | **Weaker.** That the group spreads is now ignored, and not expected to fail, so CI won't notice when it gets worse or is mended. [Bug 539](../bugs/539-loud-group-fails-other-queries.md) is listed. |
| The two `scenarios/copies.rs` | Placement's tested a chooser that is gone. The router's rules on overtaken grants and refills, the order of revocations, fences, expiry, given-up histories and unread copies all have tests for bundles. That a read gives up on a lost refill had none, and now has. |
| `checks/upgrade/roll.py` | Stricter about the bad release, which must reach exactly one server, and about hearing every server. Its own calls are now repeated after an error, but no value is excused. |
| The three tests of flushes | Stricter about answers, since the judge's excuse is gone. Weaker about time, as the design now is: writes must go on only once the deciding cell is back. |
| The six tests that replace the cases with old programs | As strict, and they now run. Four use a mock of the old handshake. The half-committed recovery is 0.7's, and no longer 0.6's. |

## Promise by promise

The list has each promise's words and checks. The numbers are the cases that its checks judged. *Part* means that some of its checks had no case, and that none of the others found a breach.

| id | `719c8426` | `94db640b` |
|---|---|---|
| B1 | kept, 215,166 | kept, 225,840 |
| B2 | no case | kept, 7,304 |
| B3 | no case | kept, 4,470 |
| B4 | part, 2,031,690 | kept, 1,643,584 |
| B5 | kept, 2,659,698 | kept, 2,136,395 |
| B6 | kept, 48,227 | kept, 42,960 |
| B7 | part, 29,549 | part, 30,631 |
| B8 | no case | kept, 108 |
| B9 | no case | kept, 179,717 |
| B10 | no case | kept, 1,039 |
| B11 | no case | kept, 135,091 |
| B12 | part, 1 | kept, 134,770 |
| B13 | no case | kept, 43,906 |
| B14 | no case | kept, 47,165 |
| B15 | kept, 194,019 | kept, 202,773 |
| B16 | part, 216,158 | kept, 217,730 |
| P1 | part, 2,079,249 | kept, 1,688,520 |
| P2 | no case | kept, 7,300 |
| P3 | no case | kept, 6,201 |
| P6 | part, 3 | kept, 2,291 |
| P7 | no case | kept, 2,178 |
| P9 | no case | kept, 47,428 |
| P10 | kept, 6 | kept, 6 |
| P11 | kept, 3 | kept, 3 |
| P12 | part, 633 | kept, 7,844 |
| P13 | no case | kept, 1 |
| P15 | kept, 9 | kept, 4 |
| P16 | part, 1 | kept, 7,290 |
| P17 | no case | kept, 1 |
| P19 | part, 15 | kept, 1,936 |
| P21 | kept, 48,888 | kept, 39,420 |
| P23 | kept, 9,487 | kept, 10,148 |
| P25 | kept, 787 | kept, 775 |
| P26 | kept, 2,810 | kept, 2,750 |
| P28 | no case | part, 18 |
| P29 | kept, 63 | kept, 63 |
| P30 | kept, 20 | kept, 20 |
| P31 | part, 23,817 | **broken,** 23,753 |
| P32 | no case | kept, 1 |
| P33 | **broken,** 11,350 (the check's error) | no case |
| P34 | kept, 1 | no case |
| P38 | kept, 1 | kept, 1 |
| P39 | kept, 1 | kept, 1 |
| P40 | no case | kept, 2 |
| A2 | kept, 1 | kept, 1 |
| X1 | part, 63,215 | part, 60,521 |
| X3 | part, 12,436 | kept, 12,745 |
| X4 | kept, 35,822 | kept, 27,711 |
| N7 | kept, 8 | kept, 2 |
| X5 | kept, 57,147 | kept, 52,482 |
| X7 | kept, 64,554 | kept, 56,947 |
| X8 | part, 5,431 | kept, 7,492 |
| X9 | no case | kept, 326 |
| X10 | no case | kept, 10 |
| X11 | kept, 2,795 | kept, 2,052 |
| X12 | part, 19,937 | kept, 18,018 |
| X13 | no case | kept, 1 |
| X17 | part, 49,658 | part, 39,290 |
| D1 | kept, 123,954 | kept, 75,053 |
| N1 | kept, 551,668 | part, 194,534 |
| N2 | kept, 13,824 | no case |
| N3 | kept, 674 | kept, 904 |
| V8 | kept, 2,077 | kept, 1,456 |
| G1 | kept, 30,705 | kept, 26,128 |
| E2 | kept, 25,064 | kept, 6,247 |
| G4 | kept, 648 | kept, 417 |
| G6 | kept, 4 | kept, 4 |
| G7 | kept, 147,728 | kept, 153,727 |
| G12 | kept, 1 | kept, 1 |
| G13 | kept, 1 | kept, 1 |
| G16 | kept, 823,196 | kept, 696,944 |
| X16 | kept, 8,099 | kept, 5,592 |
| G17 | **broken** | kept, 49,126 |
| G18 | no case | kept, 799 |
| G21 | kept, 3 | kept, 3 |
| G24 | kept, 8 | kept, 8 |
| C1 | kept, 1 | kept, 1 |
| R1 | kept, 78,494 | kept, 110,986 |
| C4 | no case | kept, 8,825 |
| N4 | kept, 1,658 | no case |
| N5 | kept, 165,756 | no case |
| N6 | kept, 79 | kept, 51 |
| N11 | kept, 6 | kept, 6 |
| X14 | kept, 1 | kept, 1 |
| A1 | no case | kept, 623 |
| G20 | part, 2 | kept, 5 |
| S2 | no case | kept, 8 |
| E3 | kept, 54,720 | kept, 39,482 |
| E4 | kept, 121,317 | no case |
| E5 | no case | part, 122,009 |
| E6 | kept, 2,047 | kept, 1,428 |
| E14 | kept, 6 | kept, 6 |
| E7 | kept, 1,636 | kept, 2,524 |
| E8 | kept, 6 | kept, 6 |
| E9 | kept, 6,516 | kept, 16,620 |
| O2 | kept, 2 | kept, 2 |
| O4 | kept, 20 | kept, 18 |
| O5 | no case | kept, 1 |
| O6 | kept, 9,920 | kept, 8,327; **missed** by the main job |
| O13 | kept, 4 | kept, 4 |
| O14 | kept, 2 | kept, 2 |
| O15 | kept, 84 | kept, 84 |
| O17 | kept, 1 | kept, 1 |
| O18 | part, 1,171 | part, 985 |
| O19 | kept, 63,333 | kept, 50,545 |
| G25 | kept, 37,136 | no case |
| U2 | kept, 2 | kept, 2 |
| U3 | kept, 4 | kept, 4 |
| U6 | kept, 2 | kept, 2 |
| D6 | kept, 9 | kept, 9 |
| V1 | kept, 12,393 | kept, 11,711 |
| V2 | kept, 29,394 | kept, 27,834 |
| V3 | kept, 4,956 | kept, 4,419 |
| V4 | kept, 3,495 | kept, 3,529 |
| V5 | kept, 99 | kept, 123 |
| V6 | kept, 4 | kept, 5 |
| V7 | no case | kept, 3,558 |
| K2 | kept, 1 | kept, 1 |
| K3 | kept, 2 | kept, 2 |
| D2 | kept, 1 | kept, 1 |
| D3 | kept, 1 | kept, 1 |
| E10 | kept, 1,943 | kept, 3,960 |
| E11 | kept, 592 | kept, 176 |
| K4 | kept, 119 | kept, 187 |
| E13 | kept, 9 | no case |

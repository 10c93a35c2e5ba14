# The fault simulation, for 0.5

2027-01-05. [The journal](../simulation.md#the-wide-mode) describes the wide mode, and what it excuses. Bugs have the numbers of `journal/bugs`.

    cargo run --profile checked -p huddle-fault-sim -- --wide --first FIRST --seeds SEEDS --probes

## On 0.4's servers

At `7c712ed`, 166 of the first 1,000 wide seeds fail. The last row needs a plot that came one commit later, where it is of 4,000 seeds.

| bug | plot | lost a write or could answer wrongly | a seed |
|---|---|---|---|
| 1 | an old disk beside a successor, or beside a dead server's | 25 | 15 |
| 2 | an old disk beside an emptied former member | 19 | 127 |
| 3 | an old disk beside two former members | 23 | 106 |
| 4 | a paused server wakes beside its stand-in | 35 | 39 |
| 6 | a former holder hears nothing, beside an exclusion | 2 | 4 |
| 7 | a successor is wiped after it joined with one answer | 3 | 389 |
| 8 | a grant outlives a reboot | 1 | 55 |
| 10 | two empty disks after a replacement | 26 | 8 |
| 9 | two old disks, and the third is a little late | 78 | 3 |

These are counted by plot. We traced only a few of them, and a plot may meet another bug than its own.

## With a fix taken out

At `fcad916`, of the first 500 wide seeds (600 in the last row). Without a planted bug, none of them fails.

| bug | `--plant` | seeds that fail |
|---|---|---|
| 1 | `ForgetFormerHolder` | 7 |
| 2 | `TrustEmptiedServer` | 14 |
| 4 | `IgnoreLaterLife` | 11 |

## With the fixes

The code changed between the rows, and so did some of the judges.

| commit | first seed | seeds | what failed |
|---|---|---|---|
| drafts of the fixes | 0 | 40,000 | the faults that the journal lists, what is left of bug 4, and mistakes in the judges |
| `fcad916`, and just before | 100000 | 32,000 | 14. One sound disk called itself forked, which `5e562f0` mended. Nine are what is left of bug 4, one of bug 9, and three were mistakes in the judges. |
| between that and `a3f085b` | 132000 | 14,000 | none |
| `a3f085b` | 200000 | 2,000 | none |
| `5e562f0` | 300000 | 18,000 | 302498 and 317849: a backup from the upgrade took itself for forked. The operator now empties such a folder. |
| `284f8fd` | 404000 | 32,000 | eight; see below |

The last two rows take turns, 2,000 seeds each: plain, `--workload commands`, `--reading-threads`, and `--workload scripts --mirrors`.
Beside their failures, they met what is open of bug 4 eight times, and of bug 9 41 times. **No one commit has run 100,000 wide seeds.**

| seed | options beside `--wide` | what happens |
|---|---|---|
| 413987 | `--reading-threads` | **A key's history isn't linearizable,** after a stand-in at format 7. That is bug 99: the superseded machine witnessed a deposed leader's quorum read. It has since been fixed. |
| 435655 | `--workload commands` | **After two old disks, one takes part without entries that it once applied.** That is bug 9. The backups' map has the third at another address, so they ignore it for 3 s, and this seed waits for it only 0.3 s (the default is 6 s). The judge took it for heard. Mended since, as bug 131. |
| 409540, 417333 | | A group waits for a sound disk with every server up, after a seat has moved. Not traced. |
| 420621 | `--reading-threads` | A disk from the upgrade takes itself for forked, and the run doesn't recover. Not traced further. |
| 413102, 422932, 426837 | those of their turn | The same, of a stand-in's disk. They pass now that the operator empties it. |

## The other modes

At `5e562f0`, 1,000 seeds each from 8000000 on: plain, `--death`, `--workload commands --reading-threads`, `--workload scripts --mirrors`, and `--reading-threads --mirrors --death`.
One fails, 8004423 in the last. A new host of the coordinator was emptied after its claim, and then another host. The group waits, as 0.5's rules demand, and that mode doesn't excuse it.

Bug 60's four seeds pass at `284f8fd`. Every change to the servers shifts what a seed does, so that says little; the tests in `journal/bugs` are what guards the fix.

## After bug 99's fix

At `7f2e70c`, 30,000 seeds of `--wide` from 500000 on, with 420,123 faults: [four fail](../bugs/100-wide-seeds-that-fail.md).

## After bug 100

The code changed between the rows. Each row's seeds follow one another, in turns of 1,500 to 4,000 for each set of options.

| commit | first seed | seeds | options | what failed |
|---|---|---|---|---|
| `b656974` | 600000 | 12,000 | `--wide`: plain, `--reading-threads --mirrors`, `--workload scripts` | none |
| | | 4,000 | `--freezes` | none |
| | | 8,000 | `--death`: plain, `--reading-threads --mirrors` | A surge (bug 77). Three promised waits, for which the judge had counted an answer from an earlier seat or format. |
| drafts of `b27bea8` | 0 | 6,000 | `--wide --repairs` | **Bug 103 lost writes.** |
| the same | 700000 | 16,000 | `--wide`: plain, `--freezes`, `--repairs`; `--death` | Four: parts of bugs 4 and 9 during an upgrade, bug 100's wait, and a wait that we put down to bug 97's first fix. |
| `c969312` | 800000 | 8,000 | `--wide`: plain, `--repairs` | Bug 100's wait, and two mistakes of the simulated operator. |
| draft of `275b979` | 900000 | 6,000 | `--wide`: plain, `--write-offs`, also with `--freezes` | Bug 98, bug 100's wait, and a rebuild that the guide forbids. |
| draft of `0859a4f`, and `8372343` | 1000000, 1100000 | 14,000 | `--wide`: plain, `--repairs`, `--reading-threads --mirrors` | **Bug 105.** |
| `a5e2400` | 1300000 | 6,000 | `--wide`: plain, `--freezes`, `--repairs`, `--reading-threads --mirrors` | none |
| `7d0fe7e` | 1400000 | 8,000 | `--wide`: plain, `--workload scripts`, `--reading-threads --mirrors` | none |
| | | 2,000 | `--wide --repairs` | 1409810 lost a write, by bug 4, and is mended. 1408990 was a second form of bug 103. |
| | | 2,000 | `--death` | 1404648: below format 7, a server dies between its answer and its last echo, and the restarted peer waits. The promises now name that wait. |
| `58d6a1b` | 2000000 | 100,000 | `--wide` | Five: **bug 115 lost a write,** and bugs 116 and 117 aren't traced. 327 were excused as an older group that went on during an upgrade. |
| `344f50e` | 4000000 | 100,000 | `--wide`, without that excuse | Nine: two old disks go on in four (bug 131), and a server waits in five (bug 132). Seven are mended, and two were the simulation's faults. |
| with those mended | 5000000 | 11,000 | `--wide` | none |
| | 5100000 | 2,500 | `--wide --repairs` | Two waits, which `f54a27c` has too, and which aren't fully traced. 5100304: a rebuilt coordinator's one disk waits beside two empty ones. 5101970: so do a successor and an empty host, during an upgrade. |

**No commit has passed 100,000 wide seeds.** Eight threads on a busy machine ran 25 to 65 of them a second.

These excuses were used in the rows of `b656974` and from `0859a4f` on, in about 40,000 wide seeds:

| excuse | seeds |
|---|---|
| An older group couldn't know, and went on | 492 |
| of which during an upgrade, where nothing more is checked | 179 |
| of which had the third replaced (no longer excused) | 22 |
| Two machines with one id during an upgrade (no longer excused) | 3 |
| Two empty disks wait for good | 4 |
| A backup from the upgrade waits to be emptied | 3 |
| The override ends the wait for a successor's lost disk | 1 |

The first is granted to two old disks without asking whether a witness of [a milestone](../rejoining.md#milestones) was up.


## Seeds that end in a wait which the judge doesn't know

At `68fcb61`, 25,000 seeds with `--wide` from 6200000 and 6,000 with `--wide --repairs` from 6300000 lost no write. After that day's fixes, 5,000 more with `--repairs` from 6500000 found bugs 145 and 146. One of the first, and two earlier ones, end without rest.
Each was traced to a wait that the promises name, and for which the guide gives the override. The judge is unchanged, and still reports them.

| seed | the wait |
|---|---|
| 6223861 at `68fcb61` | A new cell starts on a stand-in and one founder, and the stand-in's disk is lost before the third has caught up. Two disks are then empty. The judge counts only those that it has emptied. |
| 5100304 with `--repairs`, at `476e5c0` | A rebuild has reached one host only. Each cell then gets an empty disk and restarts, so it waits for the coordinator, and the rebuild is refused until a cell has a leader. |
| 5101970 with `--repairs`, at `476e5c0` | During an upgrade, a successor in the coordinator waits beside an empty disk. The judge knows that wait, but not that of a new cell for the format, which follows from it. |

## After the fixes of bugs 134 to 162

At `08aba5d`, 20,000 seeds with `--wide` from 7200000: two fail ([bug 165](../bugs/165-a-stopped-old-pair-stays-joined.md)).
At `b1c77fb`, 10,000 from 7100000: four failed. One is bug 163. The other three pass at `08aba5d`, which undoes a part of bug 9's fix.

At `08aba5d`, 3,000 with `--wide --repairs` from 7300000: eight end without rest (7300353, 7300738, 7301044, 7301634, 7301756, 7301769, 7302240 and 7302433). In each, a cell with three empty disks waits after a rebuild.
That looks like the cost of bug 159's fix, whose way out is a write-off that the simulation's operator doesn't give. We read only their last states, and the judge is unchanged.

## The last runs

At `71b5299`, 12,000 seeds with `--wide` from 8000000 passed.
At `a0a76f6`, 100,000 ran with `--wide` from 9000000. **Four end without rest,** and no other check failed.

The first two are the wait of a kept disk, which is a cost of [bug 9](../bugs/09-two-old-disks.md)'s fix, and is among the known issues under [bug 127](../bugs/127-disk-that-is-behind-stops.md).
A server that was once readmitted is replaced during the upgrade, and gets a seat in that group again after it. It says `it keeps its disk`, and takes no part. The other two have a leader, and save further entries.
The simulation's operator doesn't move that disk aside, as [the guide](../../docs/recovery.md) says to. The judge is unchanged, and both seeds are in [the list of cases](../../checks/faults/bugs.txt).

| seed | replaced, in format 6 | seated again, in format 7 | waits in |
|---|---|---|---|
| 9042256 | server 3, at 26.1 s | at 29.2 s, for a paused server | cell 1 |
| 9054793 | server 0, at 37.4 s | at 41.5 s, for a paused server | cell 0 and the coordinator |

Neither trace shows a lost write: when the server was replaced, the other two had logs at least as late as its own, and the checks of durability held throughout. But a run that ends without rest skips the last reads, and the check of the clients' histories.

The promises name this wait for a server that *died*. These two were running when they were replaced.
In 9042256 the other two also exclude and readmit the waiting server over and over, about every 0.7 s. That was [bug 182](../bugs/182-kept-disk-is-readmitted-over-and-over.md).

In 9088021 two backups are restored during an upgrade, and the third, whose log is 19 entries longer, stops them. That is the promised wait of bug 9, and the simulation's operator doesn't end it there.
In 9098725 two *sound* disks stopped as a fork. That was [bug 183](../bugs/183-restarted-pair-stops-as-the-upgrade-ends.md), and the seed now passes.

With the fixes of bugs 182 and 183, and the last rules of bugs 4, 163 and 165, 8,000 seeds with `--wide` from 10004000 passed, and so did 1,500 with `--death` from 10200000.
Of 2,500 with `--wide --repairs` from 10100000, three end without rest after a rebuild: 10100458, 10101440 and 10101710. They do so without those fixes too.
Each trace ends in the wait of bug 159's fix: the rebuilt map calls the last cell `new`, and its three empty disks don't start. In the last two the other cells lack a pass too, since all servers have restarted, and a cold start waits for that cell.
The way out is a write-off, which the simulation's operator doesn't give. We read only their ends, and the judge is unchanged.

With bug 163's rule for old programs, and the override that lapses (bug 145), one of 4,000 seeds with `--wide` from 10200000 ends without rest. No seed's probes show either rule.
That one, 10200474, ends in the wait that [bug 163](../bugs/163-a-new-cell-begins-twice.md) names as a cost: a new cell's first command reached one disk, another then led, and the third was emptied.
Of 1,500 with `--wide --repairs` from 10210000, which show neither rule either, three end without rest: 10210078, 10210083 and 10210430. In each a cell waits with three empty disks, in a plot with a rebuild. They aren't traced further.

## 0.5.0

At `fc782b6`, 100,000 ran with `--wide` from 11000000. **Twelve end without rest,** and no other check failed. Such a run skips the last reads, and the check of the clients' histories. We read only their ends.

| seeds | how they end |
|---|---|
| 11003551, 11013112, 11023042, 11025063, 11049240, 11052544, 11062434 | A cell that has no keys yet waits with two empty disks. In five, the probes show that the rule of [bug 163](../bugs/163-a-new-cell-begins-twice.md) emptied one. |
| 11071709 | A kept disk waits (bug 127). |
| 11002823, 11073804, 11005568, 11074714 | Waits that aren't traced: [bug 191](../bugs/191-four-seeds-end-in-a-wait.md). |

# Fence storms

Since 0.8, [a holder's peers](two-servers.md) do the work of the panels and heralds on this page.

**How does a large cluster end many holders' sessions without collapsing?** Two cells save each fence for all owners, and a short silence is enough for only a few fences.

## The problem

[399 servers collapsed with no fault](bugs/213-large-cluster-collapses.md), and [1,000 did when a tenth died](bugs/75-starved-gateways.md). A review suspected an amplifier of four stages. We counted each in virtual time.

| stage | the test | before | now |
|---|---|---|---|
| An item's holders have no limit. | 400 servers, and 30 writes a second | 12,000 revocations a second | at most 4,200 |
| A slow leader blames its holders. | 300 answer after 0.4 s | 300 are fenced | the test allows half, and the rule 16 |
| Any leader's verdict counts everywhere. | 32 leaders each hear 6 after 0.7 s | 192 are fenced | 19 |
| Every owner asks every panel. | 32 holders die beside 32 cells | 2,539 frames on 971 links | 376 on 122 |
| | and a panel is dead | 2,400 frames a second | 726 |

On real processes the links seem to matter most, since each is a new connection. With 450 servers on five cores, killing 45 took the sockets from 26,000 to 191,000, and caused about 250 elections and 177 failed writes.
With the fix the sockets stayed under 34,000, and no write failed. Those are single runs, and both were short of CPU throughout. 300 servers didn't collapse, and 600 filled the cores before any death.

## What was built

All of it is in `crates/copies/src/grantor`. Timers still decide only when a fence begins.

| choice | what lost, by reasoning alone |
|---|---|
| **Heralds save a fence, and then tell every cell.** Two are standing, and each repeat also goes to the next two of the other cells. | Two that the time of day picks: [they could be the standing pair](bugs/394-dead-heralds-delay-fences.md). Heralds that the fence picks: a hundred deaths would again link every pair of leaders. An owner that falls back on asking the panels: all would, just when the cluster is slow. |
| **After 16 fences in 10 s, a silence must last 0.9 s.** Heralds apply that to all reports together, and an owner withdraws a report if the holder answers. | A rate for each leader: 333 leaders would still fence everybody. A rate for the cluster: a dead zone needs hundreds of fences within 2 s. |
| **Beyond 4,000 revocations a second, a leader's widest items get fewer holders,** down to 16. | Longer batches: a client that writes in turn would get ten writes a second. |

At first every cell that had saved a fence also reported it. Beside a dead panel that still cost 1,897 frames a second. Now a cell reports only if it waits for that holder.

## A thousand servers

    TMPDIR=/dev/shm taskset -c 0-15 scripts/thousand.py --rows tenth --scale 0.2 --seconds 120

The two builds alternated on a quiet machine. They were offered 1,500 queries a second, and no answer was wrong.

| | answered a second, in the first two steps of 10 s | in the six steps after the deaths | failed reads | failed writes |
|---|---|---|---|---|
| 0.6 | 665, 1,494 | 80, 0, 0, 0, 66, 1,157 | 85,378 | 5,614 |
| 0.6 | 645, 1,388 | 55, 0, 0, 0, 0, 223 | 96,885 | 5,395 |
| 0.6 | 415, 1,292 | 53, 0, 0, 0, 121, 1,348 | 87,710 | 5,345 |
| `fe5ad113` | 552, 1,311 | 1,486, and then all | 11,512 | 0 |
| `fe5ad113` | 464, 953 | 1,316, then all, and 1,485 in the last | 17,820 | 20 |
| `fe5ad113` | 452, 773 | 1,478, and then all | 17,983 | 1 |

The p99 still reached 2.0 to 4.9 s at the deaths, and once 2.0 s in the last step, with no fault. **The cold start is worse than in 0.6,** and nearly all failed reads are there.
The builds differ by many fixes, and we didn't trace either.

We repeated that around the change to [measured waits](measured-waits.md). Again no answer was wrong.

| | answered a second, in the first two steps of 10 s | in the six steps after the deaths | failed reads | failed writes | the worst later p99, in ms |
|---|---|---|---|---|---|
| `a37e8629`, before | 142, 624 | 1,490, and then all | 22,744 | 0 | 13 |
| `a37e8629` | 290, 1,341 | 1,486, and then all | 13,834 | 2 | 21 |
| `a37e8629` | 339, 1,340 | 1,430, and then all | 13,920 | 1 | 20 |
| `e6164481`, after | 414, 1,232 | all but 3 queries | 13,539 | 22 | 47 |
| `e6164481` | 261, 881 | all | 18,579 | 18 | 176 |
| `e6164481` | 238, 1,173 | 1,290, and then all | 17,990 | 27 | 524 |

Both keep answering, but the later build fails more writes at the deaths, and has longer waits afterwards.

## What one machine can't show

Bug 213 had 60,000 queries a second, a real network, and one full leader among idle servers. Here all servers run short of CPU together, at a fortieth of that rate.
So the limit on holders has run only in its test. Readers that lose a copy go to its owner, and we haven't shown that a hot, written read group now costs only its own readers.

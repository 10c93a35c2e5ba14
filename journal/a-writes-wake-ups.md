# Where a write's wake-ups go

[Later changes](fewer-wake-ups.md) added brief turns after all.

**The problem.** One write woke 32 threads and cost 2,850 µs, which was a third of the main job's CPU. The aim was 1,000 µs, chiefly by running only the parts of a node that are due.

## The account

This is one profile of lone `SET`s of 2 KB, at 100 a second in each of four cells, on four cores of a busy virtual machine, before stamps. It covers the servers alone, and the rows are grouped from inclusive shares.

| share of their CPU | % |
|---|---|
| the log's first sync | 11 |
| its second sync, with the seal's write | 10 |
| the rest of the log's threads: waking, the engine and its write | 11 |
| sending eight messages and a reply | 10 |
| receiving | 4 |
| the nodes' sleeping and waking, with tokio | 21 |
| decoding, and taking in a request or a message | 9 |
| turns: applying, on three servers | 6 |
| turns: the replica, with the hand-off to the log | 6 |
| **turns: all other parts of the node and the cell** | **7** |
| the rest | 5 |

**So a turn that ran only what is due would save at most 7% of a write,** and a fifth of an idle server. That was our first wrong guess. A write costs what its wake-ups do, and no part of a wake-up stands out.

## What changed

1. **A short append took [one sync](one-sync.md).** That was taken back, and **the figures below still include it.** Without it, a lone write is about 20% cheaper than before, and a busy cell's about 5% (*estimated* from those tables).
2. **The node's thread has a timer of the kernel's** (`net/src/alarm.rs`). A trace of its system calls showed wake-ups in which nothing happened. Tokio keeps timers in a wheel, and wakes once more for each level that one descends. So each of a leader's pings took two wake-ups.
3. **Some messages get no turn** (`node/src/node/sparing.rs`): greetings, keepers' words, requests for stamps, clocks' messages, pongs, and an acknowledgement that commits nothing.
4. **Fewer keepers are told,** 5. **fewer clocks are asked,** and 6. **keepers save more cheaply:** see [calm servers](calm-servers.md).

### Why turns are spared by the message, and not by the part

Many parts have no timer of their own, and rely on a turn at every ping. Others react to what another part did. A flag for each would be a hang wherever one was forgotten, for a gain of a few percent.
So a turn is whole or is left out. It is left out only after a listed kind of message, and only if the few things that such a message can change are as they were. New kinds and new parts get their turns by default.

The simulation checks one such message in 20. It takes turns until the node rests, hands the message over, and takes the turn that would be spared. That must send nothing, apply nothing, and set no earlier timer.
The planted bug `SpareDueTurn` fails every seed within three seconds. The check also caught our own first version. The quicker follower's acknowledgement moved the deadline for the slower one, so a batch's deadline is now fixed when it is sent.

## What each step gains

Each row adds one step to the row above. The first is `92912fbc`, which has stamps. These are all three runs, on 32 quiet cores, and the host was busy during the third.
Figures are µs of the servers' CPU. The load was `SET`s of 2 KB at random times, as `scripts/writes.py cost` sends. Each was acknowledged, and none was read back. Sleeps are medians of the threads' voluntary switches.

| | an idle server, each second | its sleeps | a write, at 10 a second in each of 16 cells | sleeps of nodes; logs |
|---|---|---|---|---|
| before | 3,543; 3,514; 4,361 | 29.6 | 5,421; 5,185; 6,004 | 31.0; 20.0 |
| 1. one sync | 3,311; 3,582; 4,531 | 30.7 | 5,074; 4,823; 5,528 | 30.5; 12.4 |
| 2. the kernel's timer | 3,125; 3,400; 4,218 | 25.2 | 4,924; 4,879; 5,310 | 28.5; 12.3 |
| 3. spared turns | 2,897; 2,802; 3,825 | 25.6 | 4,893; 4,812; 5,016 | 29.6; 12.3 |
| 4. fewer keepers | 2,840; 2,795; 3,744 | 25.0 | 4,636; 4,594; 4,771 | 27.9; 12.3 |
| 5. fewer clocks | 2,609; 2,633; 3,496 | 23.4 | 4,440; 4,443; 4,686 | 27.3; 12.5 |
| 6. keepers' files | 2,613; 2,531; 3,312 | 22.8 | 4,000; 3,986; 4,267 | 26.9; 12.3 |
| **in all** | **26% less** | | **26% less** | |
| and the code in huge pages, which we didn't keep | 2,649; 2,568; 3,490 | 23.2 | 3,974; 4,031; 4,202 | 27.1; 12.2 |

All builds ran at the same time there, with 48 servers each, so that noise cost them alike. That rate is the one of a cell among 399 servers in `tallow`. A write's figure includes its share of idling, which is 0.3 s of one server.

At 125 writes a second in each of four cells, the builds took turns. The machine's speed then drifted by more than a step gains, so the last row also gives the servers' CPU over the gateway's, whose work no step changed.

| | before | after step 1 | after all six |
|---|---|---|---|
| the servers' CPU for a write, µs | 2,343; 2,510; 2,605 | 2,257; 2,247; 2,690 | 1,780; 1,986; 2,136 |
| sleeps of the logs' threads | 14.6 | 9.5 | 9.5 |
| sleeps of the nodes' and the reading threads | 15.8 | 15.7 | 16.0 |
| servers over gateway | 7.4; 7.5; 7.2 | 6.7; 6.8; 6.1 | 6.4; 6.5; 6.4 |

**So a busy cell's write got about 14% cheaper, and still takes about 2,000 µs. The aim of 1,000 is missed.**

### On `tallow`

Two clusters of 48 servers ran at the same time, at 700 queries a second each, on eight cores of a machine with a load of over 100. These builds are from before stamps, and the later one still started a thread for a keeper's files.
No answer was wrong. So low a rate overstates idling, and **we didn't measure the peak rate, or 399 servers.**

| seed | before: servers + gateway, µs a query | after | errors |
|---|---|---|---|
| 9101 | 1,319 + 485 | 1,138 + 471 | 0; 0 |
| 9102 | 1,568 + 578 | 1,368 + 570 | 0; **85** |
| 9103 | 1,544 + 601 | 1,351 + 576 | 0; 0 |
| 9102 | 1,648 + 621 | 1,374 + 580 | 0; 0 |
| 9104 | 1,407 + 531 | 1,124 + 460 | 0; 0 |
| 9105 | 1,418 + 544 | 1,170 + 494 | 0; 0 |
| 9106 | 1,518 + 575 | 1,430 + 639 | 0; 0 |

We hadn't kept the text of those 85 errors, and the four later runs were made to see them again. They are unexplained.

## What is left, beside its floor

This is the first profile again, after all steps and still without stamps, scaled to the 2,000 µs of a busy cell. The floors are estimates, from a bare server's 25 µs for [a message that wakes it](cost-of-a-message.md) and 150 µs for [a sync](cheap-entries.md).

| part of a write | % | µs | floor | what would lower it |
|---|---|---|---|---|
| two syncs | 11 | 230 | about that | only larger batches |
| the rest of the logs' threads | 14 | 270 | 60 | a log of our own; a leader that writes only with its pings |
| sending, receiving, sleeping and tokio | 40 | 800 | 250 | fewer messages; a loop of our own |
| decoding and taking in | 11 | 230 | 40 | |
| applying, three times | 7 | 130 | 60 | |
| the rest of the turns | 17 | 340 | 40 | turns that run only some parts |
| **all** | | **2,000** | **about 700** | |

Beyond the syncs, each part is two to eight times its floor. The code runs cold, a few microseconds at a time. These were weighed, and not built. Each gain is estimated from the profile.

| option | gain | why not |
|---|---|---|
| The log's thread sends the acknowledgement. | 5% | It would share a socket, and TLS's state, with the node's thread. A message that waits for a sync could no longer be taken back when a peer is fenced. |
| The leader and one follower sync, and the other follower doesn't answer. | 5% | It puts a sync back on the busiest server. |
| The leader doesn't write until its ping. | 4% | It gives up the third copy that outlasts a kill. |
| A batch begins at most every 4 ms. | 10% at 125 writes a second, and 27% at 250 | Writes wait 1.5 ms longer, and one client's would be capped at 250 a second. |
| Commits reach the node's thread directly, where a server has reading threads. | up to 12%, there | A commit and its reply each cross a reading thread now. They would need a connection of their own, in order with reads. |
| A peer answers a check without a turn. | 1 to 2% of a query | It is a few lines, once checks have settled. |

## Small reads

We changed nothing for them, beyond the timer. In a profile of `GET`s on one cell, the store's look-up took 16% of the servers' CPU, sleeping 21%, sending 13%, turns 13%, decoding and encoding 8%, and receiving 4%.
So there too no part stands out. In three turns of `scripts/read_costs.py` on the busy machine, the servers took 15.4 µs for a `GET`, from 16.4, and 35 for an `MGET` of 20 short values, from 39. Both are within that machine's noise.

# Where a write's wake-ups go

**The problem.** One write woke 32 threads and cost 2,850 µs, which was a third of the main job's CPU. The aim was 1,000 µs, chiefly by running only the parts of a node that are due.

## The account

This is one profile of lone `SET`s of 2 KB, at 100 a second in each of four cells, on four cores of a busy virtual machine, before stamps. It covers the servers alone.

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

1. **A short append takes [one sync](one-sync.md).**
2. **The node's thread has a timer of the kernel's** (`net/src/alarm.rs`). A trace of its system calls showed wake-ups in which nothing happened. Tokio keeps timers in a wheel, and wakes once more for each level that one descends. So each of a leader's pings took two wake-ups.
3. **Some messages get no turn** (`node/src/node/sparing.rs`): greetings, keepers' words, requests for stamps, clocks' messages, pongs, and an acknowledgement that commits nothing.
4. **Fewer keepers are told,** 5. **fewer clocks are asked,** and 6. **keepers save more cheaply:** see [calm servers](calm-servers.md).

### Why turns are spared by the message, and not by the part

Many parts have no timer of their own, and rely on a turn at every ping. Others react to what another part did. A flag for each would be a hang wherever one was forgotten, for a gain of a few percent.
So a turn is whole or is left out. It is left out only after a listed kind of message, and only if the few things that such a message can change are as they were. New kinds and new parts get their turns by default.

The simulation checks one such message in 20. It takes turns until the node rests, hands the message over, and takes the turn that would be spared. That must send nothing, apply nothing, and set no earlier timer.
The planted bug `SpareDueTurn` fails every seed within three seconds. The check also caught our own first version. The quicker follower's acknowledgement moved the deadline for the slower one, so a batch's deadline is now fixed when it is sent.

## What each step gains

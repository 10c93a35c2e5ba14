# A successor copies the cell before it takes the seat

## The problem

`replace` took a sound server out of its cell, and only then let the spare copy the table. For the whole copy the cell was one death from an outage, which then lasted 5 s and
a second whole copy. Once seats [move by themselves](bugs/194-two-seats-in-one-zone.md), that would happen with nobody watching.

## The options

They were weighed on paper, and only the last was built.

| option | verdict |
|---|---|
| The Raft library's learners, and joint consensus | Rejoining and exclusion rely on three fixed seats, and on nothing that a log says ([seats](seats.md)). |
| Copy first, and call that disk sound | It lacks the last entries, so it is an old disk that claims not to be. A wait would become a lost write. |
| Keep a transfer open at the leaver, and finish it after the seat has moved | The last pages and the table's sync then fall into the time with two servers, and the leaver can't slow the writes for a copy that loses ground. |
| **Copy first, and stay untrusted** | The disk is that of a successor which has restarted in mid-copy, and the rules already cover that. |

## How it works

The map names the leaver and the spare. The spare's replica, an *understudy*, takes the leader's table by the usual transfer, and then every 100 ms the entries that the leader has
**applied**. It sends no hello, so nothing that decides a quorum sees it. It tells all three holders how much log to keep, since any of them may be its source later.
When it is level, the leaver vacates, and the seat moves as it always did. The replica stays open, because opening a large table reads all of it.

- **It applies nothing.** That would need the whole of `Cell` on a server without a seat. So its log grows while the seat can't move, and at 512 MiB it begins again.
- **It keeps to one era.** After a start without a leader, the group may have gone on from old disks, and a position might mean another entry.
- **It must reach both stayers,** or it could get a seat in which it can't rejoin.
- **It begins on an empty disk,** and deletes only a disk that its own process made. Any other goes by the rules for former holders.
- **The plan is in the map,** so it outlasts the coordinator's leader, and the status shows it.
- **The coordinator's seats move without it.** That table has two keys.

`REPLACE … NOW` is the former order. A server that slows its cell down shouldn't have to stay for a copy. Tests of a change that the cell hasn't heard of need it too, since a cell that hears nothing serves no understudy.

## What went wrong

- A server that got its own seat back was both the understudy and the last change's former holder, and the node opened the one disk twice. The copy never ended.
- We gave a spare up after 10 s of silence. On real processes with syncs of 0.5 s it was silent for longer, apparently while it made its disk, so it would never have got further. It now has a minute.
- We meant to confirm the order as soon as it was planned, as a drain is. But scripts stop the old server after `OK`. So `OK` still means that the seat has moved, and a long copy gives `PENDING`.

## What is left

A stayer may die in the few round trips between the move and the successor's joining. The cell then waits as before, for up to 5 s, but copies no table.
An understudy fetches one page of entries in each round trip, so over a long link, very heavy writes can put the move off until they ease.

## How it is checked

    cargo test -p huddle-node --test cluster -- understudies:: successors::
    cargo run --profile checked -p huddle-fault-sim -- --wide --seeds 2000 --probes

On real processes, a leader with 180 MB was replaced under 1,000 commands a second, with the spare's syncs slowed to 0.5 s for the first 20 s. It took 22 s, no command failed,
and no probe waited over 0.05 s. That was one run of an unoptimised build.

The scripts in `successors` run once with a copy and once without. In the simulation, half of the operator's orders copy first, and so do 30% of those in plots.

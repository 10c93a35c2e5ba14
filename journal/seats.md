# Moving a seat, and two faults at once

A replica that starts [waits for both peers](coming-back.md), unless one is [excluded](exclusion.md). That left
four cases in which a group waited for an operator although its data was safe. This entry says which now
go on, and why the rest must wait.

| case | now |
|---|---|
| a seat of the coordinator moves, and another host loses its disk or dies | goes on |
| one server's syncs hang, and another restarts | goes on |
| a server has died, too lately to be excluded, and another is stopped with `SIGTERM` and started | waits; it went on for a while |
| the same, but the second crashes | waits |
| an excluded server returns while a survivor is down | waits |

## A seat of the coordinator moves

Host A's seat goes to N, by an entry E in the coordinator's own log. B and C stay. N starts empty, so if B
lost its disk before N had caught up, the group had two empty disks. Seed 1160682 showed that no check before the
change can prevent this. A's disk was sound all the time, and was kept, but nobody could read it.

**A now keeps its replica running, in no quorum, and N can copy from it.** If B's and C's answers suffice,
N uses them as before. Otherwise it takes A's term and log as its seat's own, and is from then on exactly
what A would be after a restart. A answers only once its disk says that it has left, so its answer is final.
That needs only disks, and survives any restart or lost message.

**B may also be dead.** N then needs proof that A's disk isn't old, and that no earlier incarnation of N took
part. A gives the first if it was taking part when it lost the seat, and hasn't restarted. For the second, A, B and C
each tell only the *first* incarnation that greets them that it is the first, and N needs that from A and one more.
Any earlier one that joined was welcomed by two of the three, so one of those would now refuse. (Not so beside an exclusion: [0.5 mends that](rejoining.md#floors), and the first and last points below.)

**B's disk may also be old.** Reading the code for this, we found that B and C could then go on without E, if C had
missed it. The seats now name E's position, and nobody joins with a log that lacks it. After E,
the old seats can commit only leaders' empty first entries, since a leader changes seats as it applies E.

| option, by argument only | why not |
|---|---|
| N copies the table first, and then takes the seat | This was our plan. But the copy lacks what A and B commit after it, E at least. N would be an old disk that claims to be sound, and the wait would become a silent loss. |
| The library's learners and joint consensus | They close that gap, but need a fourth Raft id and a configuration in the log. Rejoining and exclusion both rely on three fixed seats, and on nothing that a log says. |
| Apply E only when B and C both have it | If C dies just then, A and B are stuck. And N can't tell being new from having been wiped. |
| Exclude A first | The group then needs both B and C for longer, and a death is more likely than a lost disk. |
| **Copy from A after it has left** | Chosen. It adds a way to go on, and delays nothing. |

What is left:

- If A is dead, its disk is the group's one bad disk until N has caught up. Since 0.4 the former holder of a seat in a
  *cell* [does as A does](one-death.md), until it restarts.
- If B dies, and A, C or N restarts before N has joined, that is the crash beside a death described below.
- By argument only: if N joined by the override while A and C were both cut off, they take its next incarnation for the first. The
  promises therefore ask that a server which missed an override be stopped before it returns.
- Suppose that A never hears that all three have caught up, and so keeps its disk. If N and B are both wiped
  later, N takes that disk, and the group goes on from C's. Those two empty disks aren't noticed.

## Syncs that hang

An answer to a hello waited for the answerer's next sync, so that it could never go back to older seats. A server
with a hung disk thus kept a restarted peer out, although the other two disks were sound. Once a write has taken 0.2 s,
it now answers at once, if its *synced* state has the present seats. It gives its synced exclusion records, so the
answer is what it would say after a crash, but for a later term and log. Those only ask more of the peer.

It also no longer begins an exclusion, which it could neither finish nor undo: [a trial sync](bugs/59-exclusion-on-slow-disks.md) comes first. If its disk
hangs just after that, the returning server waits until it can save the readmission, as in the last case below.

## A graceful stop beside a death

**We built this in `299e6c4`, and took it out again.** As its last act, a server that stopped told one peer its term, the end of its log and
its exclusion records. That peer kept this in memory, and told only the next incarnation that greeted it. If the third didn't answer
within a lease, that incarnation joined as soon as its log, or the peer's, reached that end.

We had argued that no incarnation could join in between without that peer's welcome. A review showed that one can, by the operator's
override, and that an old disk could then [lose saved writes](bugs.md#a-peer-remembered-a-graceful-stop-across-an-override). The peer
can't tell that history from the one that the rule was for. The rule spared an operator a wait of 10 s, which isn't worth that.

We also considered excluding the silent server at once when a second begins to stop. That delays the stop, doesn't
help with a death during the restart, and makes the last case below more common.

## Why the rest must wait

In each case two histories look the same to the servers that are left, and in one of them going on loses a saved
write with only one bad disk.

**C has died, and B crashes before C is excluded.** A and B see that B's log is no longer than A's.

1. Nothing was written without A.
2. A was cut off for a second. B and C saved a write, C died, and B was restored from a backup.

A's lease would rule out the second, but only for 0.6 s, and only by trusting clocks with saved writes. A mark of a
clean shutdown on B's disk doesn't help, since a backup can have it too.

**C is excluded and returns, and A is down.** Suppose that B and C went on, and saved a write. Then C goes away, B is
restored from a backup, and A starts. Both disks say that C is excluded, just as if it had never returned, and in
that history we promise that A and B serve. So one of the two promises must go. We keep the one for a dead
machine and a restart, which is routine.

## How it is checked

    cargo test -p huddle-node --test cluster seats::
    cargo test -p huddle-replica --test group double_faults::
    HUDDLE_SEEDS=0..3000 cargo test -p huddle-replica --test group hand_their_seats_over
    cargo run --profile checked -p huddle-fault-sim -- --seeds 4000 --probes

The first four scripts failed before the change. We then took eight of the new rules out by hand, one at a time, and a script
failed for each. The seeded group test (200 seeds) caught only one of the five that keep writes safe, so the scripts are what guards them.

The simulation no longer excuses a coordinator that waits. It aims a crash, an empty disk or an old disk at most moves of
a seat, and counts the former holder's disk as the seat's until the successor has caught up. With the
copy from the former holder taken out, 9 of the first 1,000 seeds fail. At `a949d9f` none of 40,000 does (`--first 3000000`: 10,000
each as it is, with `--reading-threads`, with `--workload commands`, and with both).

On real processes, writes stalled for at most 1.42 s in three runs of each of these two, and no answer was wrong. That was
an unoptimised build on a busy machine, so it shows only that the cell goes on.

    sudo scripts/stalls.py {leader,follower}-killed-and-started-beside-hung

## Every wait beside a dead server

[The promises](../docs/promises.md#one-server-is-dead-and-another-restarts) have the short form. This one has the exact conditions in 0.6, and the reasons.

- **The second server restarts before the first is excluded,** even with `SIGTERM`. The two may have saved a write that the
  third lacks, and the restarted disk may have forgotten it. A spare can't help, and is refused. The same holds if the death
  comes second, before the dead server has answered the restarted one, or before either survivor has the entries that it then had.
  A seat's new holder counts as restarted, unless the former holder and the other survivor have both run since before the change, and no second machine has had the former holder's id.
- **Both survivors restart,** the second before the first is ready. Two restored backups [would look the same](rolled-back-disks.md). A new cell's first start counts as a restart of all three.
- **An excluded server returns while one of the other two is down,** or can't sync. Both must record a readmission. If one
  didn't, its disk and an old copy of the other's could later exclude a server that has the only copy of a write.
- **Two disks are empty or old,** beside a death. A successor's counts as empty until it has caught up, and the dead server's counts as it was when it
  last answered. This wait holds even if the dead server is excluded.
- **The cell has never started.** It holds nothing, and `REPLACE` gives the dead server's seat to a spare.
  One that was `new` at a recovery is judged by its disks.
- **A seat changes hands beside an excluded server, and its former holder is down.** No such order is accepted, but an earlier one may reach the group that late.
  The group waits until the former holder has heard of it. The same holds while that server is being excluded or readmitted.
- **A former holder is down and wasn't excluded, and another holder restarts** before the successor has heard from both, or lacks entries that only the former holder has.
  That disk may have the only copy of a write.
- **A disk is empty, and its group has no leader.** Its server [may be a former member](rejoining.md#confirmation). A cell waits while the coordinator is down.
  The coordinator waits until one server outside its three is up, if there is any. One that was switched off counts until it is [retired](../docs/operating.md#replacing-a-server).

*Checked by* the simulation with `--death` (`Survival`), in which one server dies for good, and each group must serve again or be in one of these waits.

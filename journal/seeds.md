# Starting a group from a seed

## The problem

A group had four ways to start without the usual proof: three empty disks (`may_bootstrap`), the operator's override, a rebuilt coordinator's snapshot, and a restarted pair's timer.
Each was a *permission* that a running replica held for a while, and each had to be kept from acting twice, or beside a group that had gone on.
The override alone needed rules for whom it is offered to, when it lapses, and how it is numbered (bugs 5, 103, 145). Empty disks could start a cell twice (bug 163), and four rules about blank disks still left two ways to lose it.

## The decision

A start is a *state that is written*, and not a permission. Every seat gets the same `Seed`: the seats, a term above all earlier ones, and a *floor*, which is the end of the log that was chosen.
The seed replaces the record beside the log in one write, and leaves the log and the table. The ordinary rejoin then runs, and finds three trusted disks (`crates/replica/src/replica/seeding.rs`).

- **It can be repeated.** A disk whose term has reached the seed's is left alone. So the caller seeds after every start, until the disk has once been at rest.
- **Nobody joins without the chosen log.** A seeded disk that is empty is trusted, so two of them could outvote the log if its disk were lost just then. Each therefore names the floor in its answers until it has joined.
  We first used the successor's floor for that, which an answer gives as the end of its own log. But an empty disk then ties with the real one as the source of the copy, so the seed has a field of its own.
- **A pair may start once without its absent seat.** That seat is seeded as excluded. The permission is on both disks until each has first joined, and ends with the first readmission.
- **It is done in place.** Opening a disk checks its whole table, which takes minutes for a large one. So a replica is *halted*, reports once all is synced, and is seeded and resumed without being closed.
  The first version of the halt never came to rest on a leader: that puts its syncs off until its next ping, and nothing woke it.

## When a group is whole

`crates/replica/src/surveys.rs` calls a group whole only where it could have gone on by itself: two replicas have joined and count each other, or all three seats answer and two disks are sound.
"Two have joined" alone was not enough. A paused server that was excluded, or that a second machine has superseded, still calls itself joined, and beside a lagging peer it lacks writes.
A successor that hasn't taken its seat up counts only together with the former holder's disk.

## What a surviving disk lacks

The plan tells the operator from when on writes may be lost. The time of a disk's last write would overstate that: a follower that lags, or a machine that thaws, writes old entries now.
So a replica notes the time of day, and believes the note once it holds a lease that it asked for later (`completeness.rs`). It saves that with its entries, at most once a second, so an idle group still writes nothing.
The time that is shown is up to about a second early. For a cell that was idle and then restarted, it is that of the last write.

## New cells

A cell's replicas are halted while the map calls it new. Each server seeds its disk under a map that the coordinator has confirmed, and the cell becomes active once all three have (`crates/node/src/replicas/new_cells.rs`).
No disk can then hold an entry or a vote of an abandoned start, so the rules about blank disks are gone, with 107 lines and a field of every answer. The coordinator's founding is a seed too.

**The price.** A cell used to start with all three servers and become active with two. Now it is active one election before it serves. If a server dies for good in that moment, the cell waits for it or for a recovery,
as after any restart beside a death. Before, its seat could still be given away.

**Not chosen.** Opening no replica at all for a new cell would have needed a second owner of its disk, and a second shape of the server's status.

## How it is checked

`seeds::` in `crates/replica/tests/group` cuts the power at every millisecond of a seeding, loses the chosen disk, and judges groups with superseded and excluded servers. `new_cells::` in `crates/node/tests/cluster` moves all seats of a new cell, and restores its early disks.

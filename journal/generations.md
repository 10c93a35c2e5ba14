# One recovery, and generations that never merge

**The problem.** Release 0.5 had [three tools](recovery.md) for disks that are gone for good: a start-up option that trusted one disk, an order that rebuilt the coordinator, and one that wrote a cell off.
Each changed one part of a running cluster, so the old and the new history had to be compared and merged afterwards. Ten open bugs came from that, and the guide listed twenty waits.

| option | why not |
|---|---|
| Mend each bug | Two rounds of that had each closed some cases and opened others. An option in a command line can always act again on a restored folder. |
| Restore a backup into a new cluster, as etcd does | It loses every write since the backup, in all cells, to mend one. |
| Recover one cell while the others run | Moves, directories and the map tie the cells together, so histories must be merged again. |
| **Survey, plan, lock, commit** | This won. It is CockroachDB's plan with FoundationDB's lock. Its price is that the whole cluster pauses for some seconds. |

The other options lost by argument, and were not built.

## How it works

A *generation* is a count and a random id. It is in each folder's `identity`, in the map with its ancestors, and in every handshake. The steps are in `crates/recover`, which does no I/O, so tests and the simulation run the operator's own code.

1. **Survey.** Every server that any map names tells its map and its disks, in whatever state it is.
2. **Plan.** The newest map must have all that the others have, or else the operator names a side. Each cell is whole, salvaged or lost. The hash covers the verdicts and the surveyed processes.
3. **Lock.** Each surveyed process halts its replicas, syncs the lock, and reports again. The plan is drawn anew from disks that can no longer change, and must have the same hash.
4. **Commit.** Each server syncs the *charter*, seeds its disks, and starts again inside its process. The coordinator always starts anew.
5. **Mend.** [The pass over all keys](recovery.md#a-lost-cell) gives each one owner.

A folder of an earlier generation learns that from the first server that it meets. If it may have the only copy of a write, it stops and keeps its disks. Otherwise it sets them aside, and catches up.

## Choices

- **Locks are ordered.** With plain locks, two runs at once could each commit on some servers. So a run's lock has a round above all that it saw, and a server commits only for the lock that it holds, or on the word that another has entered.
- **Every recovery mends.** At first only one that salvaged or lost a cell did. But a cell that is rolled back unseen is whole by every disk, and a home then points to an item that it has forgotten. Such keys could be neither read, written nor deleted, and no command helped.
  A survey could compare the cells' numbers of moves, but running cells answer at different times, and stopped ones only from their last checkpoint. An option would leave the operator to guess. The mend costs a whole cluster no query, and bars backups for 10 s or more.
  Every cell also skips its numbers of moves, or the sources would cancel as many moves to it as it had forgotten (`unseen_rollbacks.rs`).
- **A router begins its queries again in a new generation, and fails its commits.** We wrote the same for commits of which no attempt was open, and dropped it: a salvaged disk may have an attempt that was refused, and the commit would take effect twice.
- **There is no abort.** A locked server can't know that no other has committed. Running the tool again is the one way on.
- **A server that is still heard is never given up.** The survey tells whom each server hears, as TiKV's does. That catches an operator who is on the wrong side of a firewall.
- **One word from the operator, not two.** We had planned a second option for when most servers are silent. Every such case that can do harm also gives up more cells than [the router's guard](#what-no-system-can-do) covers, so `--others-are-off` is enough.
- **A server that answers from an empty folder counts as missing** for that word. Our first rule counted only silent ones, but a new machine may have the id of one that still runs.
- **A salvaged cell keeps one disk, and its other seats start empty.** Another disk may be of another history. It is set aside, and never deleted.
- **`kept/` disks are surveyed, and `replaced/` ones aren't.** The replacement of such a disk had caught up, and opening a damaged disk takes a copy of it.
- **A cell that the map calls new is judged by its disks.** If none that answers has an entry, it is dropped, and the plan says so.
- **Settings need not be spread before they are confirmed.** The plan prints those that it found, and applying it sets them. Added cells still wait until a survey would know of them.

## What no system can do

**Stop servers that were given up while they run, beside a client that reaches only them.** Take a part of the cluster that hears nothing of the rest. Either the rest is down, and this part must serve its own keys. Or the rest has been recovered without it, and it must stop.
It gets the same messages in both cases, so it does the same. A rule can only choose how large a part must be to go on, and then stops every smaller part that really is the last one left.

We put that line in the router, which answers only while it hears from half of the cells, or from four of a larger cluster. A plan that gives up fewer cells, [by every map that a router may have](the-guard.md#a-router-counts-by-its-own-map), is safe whatever they do. A plan that gives up that many asks for `--others-are-off`.
Two cases seem to need fewer cells, and are the same. If the router and the cells have all missed an `add-cell`, they hear what they would in the smaller cluster, of which they are half.
And a router that thaws with a frozen clock can't tell that time has passed, so it has only the answers to its present query. If a query may end after hearing some number of cells, that many fool it. To make that half of a large cluster, every query would have to visit half of it, which is [the fan-out that Huddle exists to avoid](frozen-clocks.md#why-not-half-of-a-large-cluster).
This is what is left of bugs [29](bugs/29-written-off-while-cut-off.md), [97](bugs/97-override-leaves-two-running.md) and [98](bugs/98-frozen-written-off-cell-serves.md), and it is [an assumption](../docs/promises.md#what-the-promises-assume).

**Know what no answering disk ever saw.** A salvaged disk lacks a delete, or its map lacks a cell. Either that never happened, or only the silent disks know of it. The survey is the same in both cases.
So the plan prints the time up to which the disk is complete, and says that later writes and deletes may be lost. That is what is left of [bug 31](bugs/31-override-leaves-keys-unusable.md). When the silent servers return, they stop and keep their disks.

## Checked by

`crates/node/tests/cluster` has the faults of the three former tools, in `generations.rs`, `salvages.rs`, `new_coordinators.rs` and `write_offs.rs`. One judge, in `tool.rs`, requires that nothing is lost beyond what the plan printed, and that no old value is read after the commit.
`huddle/tests/cluster/recovery.rs` runs the command on real processes, and `scripts/recovery_time.py` times it.
With 30 servers and 20,000 items, in a debug build on a busy machine, the plan took 0.03 s and applying it 0.23 s. Whole cells served again after 1.3 s, and the mend ended after 12 s, of which 10 s are its fixed wait.
On 399 servers with 50,000 items, the worst of three recoveries took 1.0 s to apply, 1.7 s until whole cells served, and 12.7 s to mend.

With a million items that script didn't end in 100 s. We then ran it once on 18 servers, which shared three busy cores. Applying took 0.07 s, whole cells served after 0.7 s, and the mend ended after 16 s.
But *writing the items* took 44 of its 75 s, since each `MSET` was a commit across every cell. The script now writes each cell's keys together. A million items on 399 servers have not been timed.

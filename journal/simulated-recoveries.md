# Recoveries in the fault simulation

    cargo run --profile checked -p huddle-fault-sim -- --wide --recoveries [--freezes]

The simulation runs the production `huddle_recover::Recovery` over its own network. Two runs may overlap, and either may die at any step, with some of
that step's messages sent and arriving late. The machines that are given up are dead, paused, frozen or only cut off, and return with their folders. A router may be cut off with them. The operator
does what the plan asks and no more: it switches the others off only if the plan says so (`checks/fault-sim/src/wide/recoveries.rs`).

## One judge

The judge reads the plan that the operator read (`checks/losses.rs`), and nothing that the servers claim afterwards.

| the plan says | it requires |
|---|---|
| whole | The seed has every command that the cell applied, and its keys keep every promise. |
| salvaged, complete at a time | A key may go back once, at the commit, to a value that it had since that time, or that a client tried to give it since. |
| lost | A key that the cell may have owned may become absent, once, at the commit. |

A commit that had such a key may also lose its share of another key, unless that key has had a commit since. The history must otherwise be linearizable, whoever answered. So a
cell that was given up and still serves is caught by its answers. Five planted bugs show that the judge can fail.

**Routers that trust clocks are an exception.** They read on leases, so they can read at a cell that was given up for 8 s after the commit. The salvaged cell serves nobody until then, so nobody
sees the two values in the wrong order. Beside such a router, the key may go back at any instant of those 8 s. A third of the seeds, and all with `--freezes`, have no such router.

## What it found

- A server that was vacating its seat when it was locked stayed resigned for good: it never led or took a read lease again. A seed now ends a resignation.
- After a recovery an emptied host could wait for ever for its seat to be confirmed. Those whom it asked were emptied too, and ignored a question from another generation. The question now introduces its sender.
  It showed in 2 of 1,000 seeds. We found no script that shows it, so it has no test of its own.
- A write that its client had been told had failed took effect in a salvaged cell. The disk was a cut-off leader's, and the other two had gone on without its last entry. One disk can't tell such
  an entry from a confirmed one, and dropping the end of its log would lose confirmed writes. So the entry stays, and the plan now says that this can happen.
- A server that had just started saved a stand-in for the time of day, as the time at which its disk was complete. A plan then printed that. A replica now gets no time until its cell has agreed on one.

The judge itself was wrong twice. It lacked the exception above, and it held a lower capacity against bytes that only a history which was given up had held.

## Runs

These ran while it was being written, on several commits, and broke no promise. The plots in which a router is cut off came after the first two rows.

| first | seeds | options |
|---|---|---|
| 23000000 | 800 | `--wide --recoveries` |
| 24000000 | 400 | `--wide --recoveries --freezes` |
| 0 | 400 | `--wide --recoveries` |
| 20000000, 21000000, 25000000 | 5,000 | `--wide` |

At `e1aedfca`, one of 1,500 seeds from 26000000 fails: 26001145, with keys unreachable at the end. A recovery commits 0.9 s before the last read, and one router still has the old generation then.
Its query is refused. The trace shows the new map arriving 50 µs later, and the router failing the query at that instant, with 3 s left. It now begins its queries again.
The seed passes at later commits even without that, since they draw other faults.

Seed 50070, with `--freezes` too, at `b72989ee`, showed nine moves in a minute of a budget of eight. The ninth never happened: a salvaged cell booked its one unspent permit as a move, and so did the status.
It now gives such permits back. The new coordinator counts the whole budget as spent in any case.

## What it leaves out

- Workloads other than strings: the checkers of hashes, scripts and transactions know no rollback.
- `--keep`, two halves that are recovered apart, and a plan from a map that lacks a cell. The operator refuses those plans, and `crates/node/tests/cluster/generations.rs` has them.
- Real folders. A crash falls between two of a server's steps, and never between two files.

## Scripts for what it leaves out

These are in `crates/node/tests/cluster`. We planted each bug by hand, saw the test fail, and took it out again.

| test | what the recovery meets | the planted bug |
|---|---|---|
| `moves::a_recovery_that_meets_a_move_…` | each of a move's six messages, with its home, source or target salvaged or lost | A home drops one key of each announcement. |
| `commits::recoveries::items_of_every_type_…` | a small and a large item of each type, with expiries | The same. |
| `commits::recoveries::a_commit_between_whole_cells_…` | a share that awaits its verdict | The mend aborts every prepared share. |
| `torn_entries::a_crash_between_any_two_files_…` | a crash before each change of a file, on three kinds of server | A repeated entry sets aside the disk that it had brought back. |

One planted bug failed no test of moves: the mend's first entry skipped its write-offs. We didn't find out what else ends those moves.
Writing these tests showed [that a plan could promise too late a time](bugs/366-salvage-loses-an-unsettled-commit.md). The model's rule of one owner is strict again: a committed share stands for a key only if it creates that key, and then counts as its one owner.

# A slow disk slows only what needs it

## The problem

Two of three disks commit a write, and a read needs none. 0.3 broke both rules in three ways, which trials from outside found:

- **A write waited for the slower follower's sync.** The leader applies an entry only when every lease holder has it, and it learned
  that from the acknowledgement, which follows the sync. Only the next ping, up to 100 ms later, said it sooner.
- **One slow follower throttled the other two.** It was sent 32 appends for each of its syncs, so it fell behind the leader's log.
  It then took a copy of the table, and a leader slows all writes for a peer that can't keep up with its copy.
- **Three slow disks stopped reads.** A leader handed over if a write had waited a second and both followers had synced it. With
  equal disks that happens by luck, and each election then waited for slow syncs.

## What we do

- **The leader asks a late follower what it holds** (`replica/src/stragglers.rs`). Late is three times the median wait for the quicker
  follower, and 1 ms more. The question is an ordinary ping, whose answer never waited for the disk, so 0.3's followers answer it too.
- **An entry that a follower holds leaves the window** of appends, so a slow disk gets large batches. It may be 64 MiB behind.
- **A follower applies without waiting for its own disk,** as the leader already did. Two others have the entry.
- **A leader hands over only if its disk is eight times as slow as its followers'.**

Commits still need two disks: holding only decides when a committed entry may be applied. That is safe because a crash ends a lease,
and a follower marks an entry's keys as pending before it says that it holds it.

The prototype had every follower answer every append twice. We didn't keep that: it is two more packets and wake-ups for each entry
([which are its cost](cheap-entries.md)), to save about a millisecond in one write of fifty. It had reached the same p99, 6 ms.

## Figures

    scripts/writes.py stalls slow-follower slow-disks flood --program PROGRAM

Three servers on a quiet machine, old and new in turn, three runs each.

| | 0.3 (`a543db7`) | now |
|---|---|---|
| one sync in 100 stalls for 20 ms: p99 of writes, ms | 22.0, 22.0, 22.3 | 6.5, 6.4, 6.4 |
| one follower's syncs take 200 ms: MiB/s written, of 16 | 3.8, 4.0, 3.8 | 15.5, 15.6, 16.3 |
| all three do: p99 of reads, ms | 1,608, 1,881, 1,868 | 18, 13, 22 |
| and MiB/s written | 3.1, 2.6, 2.8 | 4.0, **0.5**, 3.3 |
| a flood of writes: p99 of reads through the same gateway, ms | 2,069, 1,440, 1,400 | 138, 128, 124 |
| and through another | 10, 6, 10 | 10, 9, 11 |

- **Writes to three slow disks are no better,** and one run was worse. A write that begins a new log file takes four syncs, and a file is
  2 MiB. So these writes take nearly their deadline of 3 s, and many end as `UNKNOWN`. Four more runs showed no election and no such
  dip. Larger files would help, at the price of disk space for every server; we didn't try them.
- **The flood never was the log's doing,** as we had guessed: reads through another gateway were always quick. They waited in the flooded
  gateway, and behind its writes on the connection to the leader. Most of the gain is from the gateway's admission of work. A router now also
  counts its outstanding writes against a leader when it chooses a replica. We didn't measure the two apart.

## How it is checked

    cargo test -p huddle-replica --test group slow_disks
    cargo run --profile checked -p huddle-fault-sim -- --seeds 600 --plant CountHeldAsSynced     # 446 seeds fail
    cargo run --profile checked -p huddle-fault-sim -- --seeds 600 --plant HoldWithoutPending    # 166 seeds fail

The seeded test of one group catches both too. Without them, 2,000 seeds of the simulation ask a late follower 235,000 times.

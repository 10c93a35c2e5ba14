# Restarting beside a dead server

## The problem

A replica that restarts can't tell whether its disk is old, so it [waits for both peers](coming-back.md).
With one machine dead, a routine restart of either other was therefore an outage, until the dead one
returned. The guide offered a replacement, and the coordinator rightly refused it: a spare is an empty
disk, and the restarted one may be old.

## What we do

While two replicas are alive they can agree that the third no longer counts, as Kafka shrinks its
in-sync set. From then on every quorum is those two, so each knows all that the other did, and one
answer is enough. `crates/replica/src/exclusion.rs` has the four stages. A seat is excluded after 6 s
of silence towards *both* others, which leaves room for an election within the 10 s that we promise.
It is readmitted as soon as it, or a spare in its place, sends anything but a greeting.

Call the survivors A and B, and the dead server C. B restarts, and hears only A. It takes the later of
its own record and A's, and goes on only if that says `Excluded`.

| case | what happens | why it is safe |
|---|---|---|
| B's disk is empty, or from before the exclusion | it joins | A's record says `Excluded`, and A has every committed entry |
| B's disk is from during the exclusion, which still holds | it joins | the same |
| B's disk is from during an exclusion that has ended | it waits for C | readmission was on A's disk before anybody counted C, so A's record is later |
| A and B both restart, one with a bad disk | both join | the good disk has the latest record, and every committed entry |
| A and B crash halfway through excluding or readmitting | they wait for C | neither record says `Excluded` |
| C returns, with any disk | it asks both, as always, and is readmitted | its own disk is believed no more than before |
| B is replaced while C is excluded, and the former B still runs | the spare joins, once the former B has heard | see [former holders](former-holders.md) |

## What can't be made safe

- **A restart in the first 6 s.** Nothing on A's disk then rules out that B and C committed something
  without A. The cell waits for C, or for the override. A spare doesn't help: it knows nothing.
  We tried to exempt [a graceful stop](seats.md#a-graceful-stop-beside-a-death), and took that out again.
- **C returns, but A has died meanwhile.** B and C are a majority, and still wait for A. Suppose that
  they went on. A's disk says that C is excluded. If B is then restored from a backup, and A and B
  restart while C is away, they can't tell this from the fourth row above, and writes are lost with only
  one old disk. If C had restarted, 0.2 waited too. If it was only paused or cut off for over 6 s, this
  is a new outage, and it is the price of the design.
- **Replacing a survivor that can't be told so.** With one old disk it could revive the group alone, so
  since 0.4 [its successor waits](former-holders.md).

## Options that lost, by argument

- **An entry in the log,** or Raft's own change of configuration. The log is what may be old, a replica
  that is coming back has no leader to commit with, and the entry would have to outlive trimming.
- **An exclusion that only a running survivor remembers.** It doesn't survive both restarting. It doesn't
  avoid the second case either: A can't know whether B met C in between two restarts.
- **One record for the group.** Two leaders on either side of a partition may each begin to exclude the
  other, and any order between their records lets one undo the other without consent. So each seat has its own.
- **Readmitting only once the returner has caught up.** It would cover more restarts during a rebuild,
  but if a survivor died in those minutes, the spare could never finish.
- **Letting the leader begin.** A follower that only the leader can't reach would be excluded and
  readmitted every 6 s. The leader now says that it misses the third, and the follower begins if it does too.

## How it is checked

    cargo test -p huddle-replica --test group exclusion::
    HUDDLE_SEEDS=0..12000 cargo test -p huddle-replica --test group the_same_holds
    cargo run --profile checked -p huddle-fault-sim -- --seeds 1000 --plant CountExcludedReplica

Every row of the table is a script. The seeded group test and the fault simulation shorten the 6 s, since
their faults are shorter than that. The planted bug counts C again without recording it.

We guessed that random faults would find it. They did in 1 of 2,000 seeds, which is luck. The simulation
now has a fault that lines up the third row (`sim/src/stale_exclusion.rs`), and 60 of 1,000 seeds fail
with the bug. The stalls on real processes are in [stalls](stalls.md).

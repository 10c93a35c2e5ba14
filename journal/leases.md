# Leases, and applying only what every reader holds

## The problem

A read that asks a second server doubles the fan-out, so one server must answer alone. `raft` has
lease reads, but they count ticks and consult no clock: a paused leader wakes up and answers. And
followers should answer too, although Raft commits at two of three and the third may lag.

## What we do

Raft is never ticked. Our own timers run on the caller's clock, which must keep counting through a
pause. No clock may run over 2% faster than another.

- The leader pings every 100 ms. Its lease lasts 600 ms from when it *sent* a ping that one follower
  answered. That follower won't vote or campaign for 612 ms from when it got the ping. The leader
  withholds its own vote until its lease is over, even if it is deposed first.
- A follower asks for a read lease in its answer, and the next ping grants it. It counts from when
  it asked, and ends before the leader's lease. So no old lease is alive when a new leader begins.
- **The second watermark is the apply index.** The leader applies an entry only when every lease
  holder has it, and followers apply only what the leader has applied. Acknowledgements, "absent"
  and proofs all come from applied state, so none needs a check of its own. For a key that
  its unapplied entries touch, a follower sends the reader to the leader.
- A grant names a *floor*: what the leader had applied when that run of leases began. Those entries
  didn't wait for this follower, so it must apply them before it reads.

## Choices

These were decided by argument; we built only the chosen side.

- **Holding is not syncing.** A crash ends a lease, so a holder needs an entry only in memory. Its
  answers to pings say how far its log goes. A follower whose disk stalls thus delays writes by one
  ping instead of one lease, and stops asking for leases until the disk recovers.
- **Grants ride on pings.** A reply of their own would make leases 100 ms longer, for half as many
  messages again. An idle follower wakes 10 times a second and a leader at most 20, and neither
  writes anything.
- **Answers to pings don't wait for the disk.** A forgotten promise is made good by the wait after
  every start, so reads go on while disks are slow.
- **A leader gives way only if its disk is worse than its followers'**: a write has waited 1 s, and
  both of them have synced it. When all disks are slow, an election only adds to the wait.
- **A leader steps down when a ping has gone unanswered for a lease**, not when its lease lapses.
  After a short pause it can renew without an election.
- **Resigning waits for grants to run out** rather than recalling them, since routers hold some.
  The leader serves meanwhile, and then frees its followers from their promises.

## Figures

In simulated time, with 1 ms links and 2 ms syncs:

| event | time |
|---|---|
| a leader dies, until another serves (500 seeds) | median 629 ms, 95% within 717 ms, worst 1,000 ms |
| a leader resigns: nobody takes writes for | 17 ms |
| a follower with a lease dies: writes wait | at most 500 ms |
| a follower's disk stalls: writes wait | at most 110 ms |
| a leader's disk stalls: writes wait | under 1,700 ms |

    cargo test -p huddle-replica --test group -- --nocapture leases:: gives_way

Since 0.3 the last row is the time until another leads, and [writes don't wait](stalls.md).
The last three are bounds that the tests assert. The worst election misses the aim of 850 ms. The
third row is the price of follower reads: without them, a dead follower would delay nothing.

Since 0.4 a [slow follower](slow-disks.md) delays no write, and [reads go on](reads-without-a-leader.md) while no lease does.

The planted bugs `ReadOnExpiredLease` and `IgnoreLeaseHolders` are both caught by the first seed.

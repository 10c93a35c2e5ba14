# Why did `bazaar` have a p99 of 70 ms on a cluster that was nearly idle?

**The problem.** On 48 servers at 6,000 queries a second, 20 s after a cold start, the p99 was 69 to 77 ms beside a p50 of 1.2. 0.4 had it too.

**The cause: queries waited for copies, to spare owners that had nothing to do.** At fixed places in the trace, one set takes half to nine tenths of the queries, and so of the writes.
In `builtin:bazaar,scale=0.3,hours=3`, the first two begin at about queries 57,000 and 104,000. The gateway copies such a set, and [its queries wait up to 200 ms](loud-onset.md) for copies that are on the way.
A copy isn't granted while its item is being written or moved, and a move's step may itself [wait 200 ms](cheap-moves.md) for a log entry to share.
The rule took a set for a crowd if one query in ten read it, however few queries there were.

## Finding it

These runs have 48 servers on six cores of a busy machine, and a gateway with 8 threads that trusts clocks. Only the large differences mean anything.

    huddle bench builtin:bazaar,scale=0.3,hours=3 --gateway ... --queries 80000 --load read --from 52500 --rate 1500 --clients 64 --warmup 4 --seconds 7

| | runs | p50, ms | p99, ms |
|---|---|---|---|
| before | 3 | 11; 25; 7.6 | 259; 231; 219 |
| before, with `--copies 0` | 1 | 1.0 | 14 |
| no wait unless the cell is pressed, in a build that also has bundles | 2 | 3.7; 3.5 | 43; 40 |

In a run from the trace's start, the p99 was 114 to 179 ms in exactly the seconds in which the first such set was read, and mostly under 10 ms before.

**The original case isn't shown to be cured.** With bundles, on 32 cores that their host kept waiting, that stretch at 6,000 a second had a p99 of 101 and 27 ms, 5 s after a cold start. A third run fell behind for good.
A server's bundle also makes its readers wait for a refill, for up to 50 ms (`cell/src/reading/lending.rs`).

## What was chosen

A key waits for its copy only if its cell is *pressed*: one of its servers reports a load of 60% or more, or two have lately been slow, silent or refusing (`router/src/cluster.rs`).
The second sign is for a cell that is short of network or disk. The earlier forecasts still decide which keys wait then, and for how long.

We didn't refuse copies of moving items instead. That would end the longest waits, but readers would still wait for writers' disks.

**What it costs.** A set that turns very loud reaches its owner for a round trip longer before its readers hold back. We didn't repeat the runs of [the onset](loud-onset.md).

## Wrong guesses

- **A stall in a server,** such as a checkpoint, a table that grows, or a lock. In 12 s of samples at 2 kHz, with every switch of task, no call on a serving thread ran for over 3.5 ms, and none waited 2 ms for a lock.
- **TCP.** The machine uses BBR, which shrinks its window every ten seconds. Reno made no difference.

## Errors under overload are refusals

Earlier runs of `bazaar` on a contended host had over 10,000 "errors", in a count that included wrong answers. We repeated them at `fa736842`, with `seed=77`, on six cores that could answer 3,000 queries a second.
Six runs offered 4,000 to 16,000: cold, settled, after 12 s in which all servers were stopped, and with random pauses. **482,429 operations failed, and no answer was wrong.** Each error that we looked at was `UNAVAILABLE`.

**The rate falls under overload,** which isn't cured: 1,400 a second were answered of 4,000, and 630 of 16,000. Fan-out rose from 4.3 to 8.5 and 12.9. We suspect that a connection's waiting reads become one wide query,
and that writes, which aren't shed, take the CPU. We showed neither.

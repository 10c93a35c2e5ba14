# Cheap moves: rounds, and a target that gathers

## The problem

On restless traffic 0.2 spent all that it saved on moves. A set comes from about 75 cells, so nearly
every move carried one item, and paid for five log entries of its own.

`scripts/move_cost.py` plays a trace three times on one cluster: scattered, moving, and gathered. What
the second costs beyond its visits is charged to the moves. On `bazaar` at 48 servers, 0.2 spent 2.4 log
entries, 12 messages between servers and 7 log writes on each item. The profile was flat, with waking
and sleeping on top. So no function was slow. There were too many events.

    huddle workload bazaar --scale 0.3 > bazaar.trace
    TMPDIR=/dev/shm scripts/move_cost.py bazaar.trace --servers 48 --rate 12000 --program PROGRAM

## Two designs

**Rounds alone** (`7242dd2`; to build it, rename `contacts` to `mail` in `leader/recovery.rs`). The five
steps stay. A cell puts the steps of all its moves into one entry, and its messages for another cell into
one frame. Steps that only tidy up wait for company.

**The target gathers** (`f7dc5fd`), on top of rounds. An offer is only a message. The target stages it,
numbers it, and asks the source for a Release that is conditional on each item's version. So the source's
log has one step on the way, not two, and a whole set shares the target's two. Staged values lie in their
move's one record, which takes three table changes from each item.

Each figure below is from a separate machine of 8 cores, with the policy of 0.2 throughout. CPU times
there vary by a third between runs, and counts by 2%. "Writes" are the log's write calls, about 1.5 a sync.

| `bazaar`, for each item | entries | messages | log writes | CPU, µs | fan-out |
|---|---|---|---|---|---|
| *48 servers in memory, 3,000 queries a second* | | | | | |
| 0.2 | 2.4 | 12.3 | 7.4 | 982; 1,030; 1,178; 1,064 | 4.6 |
| rounds alone | 0.14 | 1.5 | 0.20 | 279; 328 | 5.9 |
| the target gathers | 0.13 | 1.6 | 0.08 | 194; 363; 271 | 5.8 |
| *150 servers on disk, 1,000 queries a second* | | | | | |
| 0.2 | 3.4 | 16 | 11 | 2,212; 1,367; 2,118 | 7.2 |
| rounds alone | 0.36 | 4.3 | 1.4 | 586; 493 | 9.5 |
| the target gathers | 0.34 | 4.3 | 1.35 | 386; 715; 506 | 8.7 |

On `drift` at 150 servers, where few moves overlap, the entries for an item were 3.9, 1.4 and 1.1.

**Rounds do nearly all the saving. Gathering at the target buys back time:** an item waits for three
rounds instead of four, which is a third of the extra fan-out at 150 servers. It also stores less. We kept it.

The third sketch, a set that decides for its items, is a change of policy and not of protocol. We didn't
build it here. The target can't take the values from the router that just read them, as first sketched:
that would send every candidate's value through the data port a second time.

## When a round ends

Waiting is not free: the fan-out of `bazaar` rose by a quarter, since its loud sets last for seconds at
these rates. Each offer says how many visits a second it will save, and a round ends when its waiting has
cost its price. It also ends at an interval, and earlier if it can share a client's write.

| price in visits; interval; sharing, ms | 48: entries, fan-out | 150: log writes, fan-out | `drift`: entries, fan-out |
|---|---|---|---|
| 0.2 | 2.4, 4.62 | 11, 7.2 | 3.9, 1.22 |
| 200; 300; 100, and feeds and plans every 100 ms | 0.10, 6.33 | 0.79, 9.6 | 0.98, 1.46 |
| 64; 200; 60 | 0.13, 5.76 | 1.35, 8.7 | 1.1, 1.36 to 1.39 |
| 16; 200; 60 | 0.13, 5.65 | 1.37, 8.5 | 1.1, 1.33 |
| 32; 120; 40 | 0.17, 5.44 | 2.4, 8.1 | 1.25, 1.30 |
| 32; 200; 50, and at once while the log is quiet (kept) | 0.15, 5.57 | 1.33, 8.5 | 1.46, **1.24** |

On `drift` the waiting found almost no company, and only cost fan-out. So a log that has lately synced
less than five times a second ends its rounds at once. A busy one is as before.

We had expected the price to be the knob that matters. It hardly binds: the interval and clients' writes
end nearly every round first. It remains as the guard for a set that is read thousands of times a second.

## Giving way to reads

In 0.2 only a source slowed down, and only once reads queued up. Now a cell that serves readers takes
items in at a quarter of its inbound rate, and at an eighth while reads queue up. A crowded home takes
news at a bounded rate. The price is that a cell fills more slowly while it is being read.

    taskset -c 0-2 scripts/moves.py storm --servers 48 --items 120000 --rate 2250 --movers 64 \
        --target-cores 3-6 --reader-cores 7

| storm, one run each | the target's read p99 before, and while filling, ms | share of the inbound rate |
|---|---|---|
| 0.2, operators | 0.52, 2.35 | 0.99 |
| no giving way: operators; ledgers | 0.65, 1.19; 0.57, 0.84 | 0.56; 0.99 |
| a quarter (kept): operators, twice | 0.63, 0.67; 0.29, 0.39 | 0.25 |
| a quarter: ledgers | 0.64, 0.71 | 0.25 |
| a quarter, and rounds of 8 items | 0.25, 0.37 | 0.25 |
| a sixteenth | 1.03, 0.52 | 0.06 |

## Why it is still safe

- The target drops a staged item only on a verdict, as before. A source gives each numbered move one
  verdict, and remembers that it has, so a late Release can't follow a cancellation.
- An offer that is staged twice is two moves. The first Release changes the version that the second needs.
- A permit is spent by the Release itself, so the budget is counted where ownership changes.
- A source that was drained and removed had no unconfirmed Release. What is still staged from it is dropped.

The exhaustive model runs the new steps, and now also stages an offer twice. Its two largest searches, of
2.0 and 4.3 million states, found nothing (`cargo test -p huddle-cell -- --include-ignored`). The simulation crashes
servers at an Offer instead of a Begin, and has a new planted bug: cancelling while the Release is in the log.

**What was given up.** An operator's order no longer outlives the leader that took it. The operator was
told `UNKNOWN` in that case anyway. Keeping Begin for orders alone would have kept two protocols.

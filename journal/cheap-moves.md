# Cheap moves: rounds, and a target that gathers

*[Since removed](README.md#what-was-removed), and last in `49d9341`: `move_cost.py`.*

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
| 32; 200; 50, and at once while the log is quiet | 0.15, 5.57 | 1.33, 8.5 | 1.46, **1.24** |

On `drift` the waiting found almost no company, and only cost fan-out. So a log that has lately synced
less than five times a second ends its rounds at once. A busy one is as before.

We had expected the price to be the knob that matters. It hardly binds: the interval and clients' writes
end nearly every round first. It remains as the guard for a set that is read thousands of times a second.
**That was wrong.** Those sets' rates were underestimated, and the price is [now 5](loud-sets.md).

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

## On a quiet machine: half, not a third

The aim was a third of 0.2's CPU for each item. These are from 32 quiet cores, with the policy of 0.2 throughout. Each commit
alternated with 0.2 (`2435b44`) three times. *Second attempt* is `94b48a4` with `c8bbfdb`, `ef5c634`, `da413e2`, `ff9aa29`,
`538fa2a` and `fd4c04d` cherry-picked. It also has the new read path, so it is not the change to moves alone.

    TMPDIR=/dev/shm scripts/move_cost.py bazaar.trace --seconds 8 --warmup 6 --servers 48 --rate 12000 --program PROGRAM
    scripts/move_cost.py bazaar.trace --seconds 8 --warmup 6 --servers 399 --rate 4000 --program PROGRAM

| `bazaar`, for each item | CPU, µs | of 0.2's | entries | messages | log writes | fan-out |
|---|---|---|---|---|---|---|
| *48 servers in memory* | | | | | | |
| 0.2 | 630; 701; 633 | | 1.46 | 5.0 | 1.8 | 8.5; 8.7; 8.2 |
| the target gathers (`f7dc5fd`) | 287; 309; 318 | 0.49 | 0.06 | 1.04 | 0.14 | 10.9; 11.0; 11.0 |
| 0.2 | 656; 644; 610 | | 1.50 | 5.2 | 1.85 | 8.4; 8.1; 8.0 |
| second attempt | 468; 403; 404 | **0.63** | 0.06 | 1.16 | 0.16 | 10.1; 10.1; 10.2 |
| *399 servers on disk* | | | | | | |
| 0.2 | 4,015; 3,396; 3,440 | | 4.1 | 14.9 | 8.5 | 19.0; 12.4; 13.4 |
| the target gathers (`f7dc5fd`) | 1,513; 1,514; 1,844 | 0.44 | 0.35 | 5.1 | 1.24 | 15.9; 15.7; 16.2 |
| 0.2 | 3,218; 2,984; 3,260 | | 4.1 | 16.2 | 9.9 | 11.6; 10.0; 9.8 |
| second attempt | 1,383; 1,519; 1,555 | **0.47** | 0.36 | 5.2 | 1.28 | 14.4; 14.4; 14.2 |

At 399 servers the scattered phase saturated the machine, so the cost of a visit, which is subtracted, is rough.

**The second attempt.** After rounds, most of what remained was redirected requests between a Release and the feed's news
of it, about five for each item. `538fa2a` makes a query's redirects share a request, and `fd4c04d` keeps a redirect's proof.
That left 1.0 extra request an item at 48 servers, and 1.4 to 1.9 at 399. **The CPU for an item did not fall, and at 48 servers it rose.**
A later profile [found no such rise](loud-sets.md#three-figures-that-we-had-not-explained) in the code of moves, and the method is too noisy to show one.

It also hides the cost of waiting, which is fan-out. Counting everything, a query while moving cost the servers 1,111 µs
against 0.2's 1,093 at 48 servers, **no gain**, and 2,553 against 3,208 at 399.

| the other aims, at 399 servers | aim | reached | |
|---|---|---|---|
| `tallow`'s peak over 0.2's | 1.4x | 20,705; 15,877; 21,551 over 17,437; 18,094; 14,407: 1.19; 0.88; 1.50 | **missed** |
| `tallow`'s fan-out at 8,000 a second | within 10% | 2.23; 2.51; 2.20 against 2.38; 2.43; 2.42 | met |
| `drift`'s | within 10% | 1.32; 1.33; 1.33 against 1.19; 1.24; 1.16: 10, 8 and 14% more | **just missed** |
| scattered items of 16 bytes a second | 50,000 | 56,520, in one run of 15 s | met |
| the p99 of reads beside scattered moves | 1.25x | 2.25; 2.27; 2.19 ms over 1.21; 1.18; 1.46: 1.86; 1.93; 1.50 | **missed** |

The first three are the second attempt against 0.2, on disk. `drift` had no copies, and no search for a peak.

    huddle up --servers 399 --dir data --port 7000 --copies 2000 --move-budget 600000
    bench="huddle bench builtin:tallow,seed=73,hours=2 --gateway 127.0.0.1:7000 --direct"
    $bench --load read --settle 6 --rate 8000 --warmup 3 --seconds 4
    $bench --load none --from NEXT_QUERY --settle 2 --warmup 1 --seconds 3 --find-peak
    # at 64f3d78
    TMPDIR=/dev/shm scripts/moves.py rate --servers 399 --scattered --value-bytes 16 --items 2000000 \
        --movers 512 --gateways 9 --seconds 15
    # at 5ac94b7
    TMPDIR=/dev/shm scripts/moves.py beside --servers 399 --value-bytes 16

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

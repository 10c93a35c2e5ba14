# Workloads that the policy had not seen

**The problem.** The policy had been tuned on every workload that it was judged on. And it looked as
if much was left to win: `popular` touched 2.4 servers where the design's first model got 1.84, and
a quarter of the budget gave 19.

**The answer.** Little was left there. The policy holds up on new traffic, and no change that we
tried lowered fan-out by more than noise without making a hot spot. We kept two that save a few moves.

## The family

`builtin:drawn` takes every habit from its seed: sets of 20 to 200 items with a core and a fringe,
overlap, favourites, strays, writes, and sets that die, change an item, split, merge or trade
popularity. `scripts/held_out.py` draws the cluster too: 12 to 999 servers, and the rate, budget,
slack, evidence, copies and read limit.

We developed on seeds 1 to 40, and looked at 101 and up only once the policy was fixed. The
generator changed twice after we had seen the first seeds: overlap by chance became a habit, not a
constant, and sets that last a few reads were added, to punish the haste that we were about to try.

## Where the visits go

`huddle simulate --causes` gives each visit a cause. `scripts/placement_floor.py` estimates what a
policy that knew every set could do. `BIG` is `--servers 399 --read-limit 200 --evidence-bytes 16384`.

| `builtin:tallow BIG --causes` | visits | could they go? |
|---|---|---|
| the set's own cell | 1 | no |
| items last read in other company, or never | 1.69 | no: strays cost 0.30, and best-sellers 1.38 |
| new sets, and items yet to join them | 0.19 | in part, by buying on less evidence |

| `BIG`, seed 1 | Huddle | knowing everything |
|---|---|---|
| `popular` | 2.42 | 2.38 |
| `tallow` | 2.88 | 2.68, if new sets cost nothing |
| `tallow`, budget 750 | 19.4 | about 18.8 |
| `tallow`, budget 300 | 36.3 | about 35.1 |

The best-sellers are read 900 times a second, and a cell may serve 600, so they need two cells. The
first model had no read limit, and without one the floor is 1.86. The last two rows are estimates,
not bounds: they take new sets to be wholly scattered.

## What we tried

Each row is against `b901397`, on 30 of the development seeds. Ratios are geometric means, with the
range in brackets. Commit `139a19c` has the options that lost, behind environment variables:

    K_R=1.5 K_WY=48 scripts/held_out.py --seeds 1,3-14,16-21,23-25,27,28,30-33,35,36 OLD NEW

| | fan-out | items moved | busiest server |
|---|---|---|---|
| **spare strays, prefer room, rest** (`5931f07`) | 0.999 (0.91-1.02) | 0.954 (0.59-1.02) | 1.00 |
| prefer room; buy from a rent of 0.5 (`K_R=1.5 K_TF=0.5 K_ALL=1`) | 0.995 (0.91-1.03) | 1.020 (0.87-1.23) | 0.99 |
| spare strays, prefer room; buy unread items from 0.25 (`K_R=1.5 K_WY=48`) | 0.993 (0.90-1.06) | 0.992 (0.66-1.24) | 0.98 |
| anchor on items that have moved before (`K_TF=1.1 K_D=1`) | 0.968 (0.85-1.31) | 1.016 (0.87-1.17) | 1.13 (to 1.72) |

**Spare strays.** Among ten cells, a stray that is read twice meets the same anchor one time in ten,
and was moved for it. Below 48 cells, joining a query that has gathered now takes three in a row.

**Prefer room.** Of the equally quiet cells where a new set might gather, one with room now beats one
that must evict first. It mostly changes nothing. It gained 10% on seed 6 and 20% on seed 115, both
nearly full. *It loses with no slack at all*, which we found late: on `steady` at scale 0.3, the mean
of seeds 1 to 5 went from 3.2 to 3.7, and one seed from 2.4 to 3.8.

**Rest** is part of the cure for [a bug](bugs.md#a-starved-router-chased-a-hot-item-past-its-deadline).

**Buying earlier** does help pure drift: the third row takes `drift` at scale 0.3 from 1.15 to 1.10.
But on the family it is within noise, and a rent of 0.25 would raise the worst case for one bet from
5.25 times the optimum to 17. We kept the bound.

**Anchoring on items that have moved** puts a new set beside the sets that it overlaps, and beside
the favourites. That is fan-out won by making a hot spot.

Three more were never committed, and were no better: a separate learned threshold for founding a set
and for joining one; buying at a scattered query's first read; and carrying rent over from a guessed
anchor to the one that wins, which made one seed 79% worse.

## The unseen seeds

`scripts/held_out.py --seeds 101-130`, as ratios to `b901397`. `bfec561` changed
[which items count as shared](copy-choice.md), and was not developed on this family.

| | fan-out | ratio | items moved | busiest server |
|---|---|---|---|---|
| `b901397` | 2.88 | | | |
| `5931f07` | 2.86 | 0.992 (0.80-1.03) | 0.974 | 1.03 (0.94-1.36) |
| **with `bfec561`** | **2.81** | 0.977 (0.85-1.03) | 0.933 | 1.02 (0.83-1.50) |
| `ski-rental` | 3.34 | 1.16 (0.95-1.96) | 1.12 | 1.11 |
| `periodic` | 4.59 | 1.59 (0.89-6.00) | 0.88 | 1.51 |

All of our own gain in fan-out is seed 115. The real traces didn't gain: six seeds of `ego-facebook`
and one of `online-retail` rose by 0.9%, where seeds differ by more.

## Wrong guesses

- That a short budget is spent badly. The first estimate of its floor, about 14, forgot that a
  two-hour run is still gathering the sets that it began with.
- That the lowest threshold holds drift back. Most of the cost is the two reads of each item that
  any proof needs.
- That a hot set stays in too many pieces because a cell must have room for a whole visit's reads.
  Dropping that rule (`K_G=2`) helped `hot`, but doubled the moves of `giant`.

**Still weak.** Two sets that share items are never brought together once both have gathered: no
one item gains by going first. With no read limit nothing sheds load, so the busiest server is
partly luck. And we wrote the family knowing how the policy works.

# Placement, against the alternatives

**This is a log of 2027-01-05, made with the policy and defaults of 0.4** (`0bbf9a8`; `2e13d9d` for the default copies, the drawn workloads and the live check). The figures of three deleted rivals and of Mt-KaHyPar are older, and so are
a few others, which say so. [The limits](../../docs/limits.md) say what holds now.

On a drifting shop with 399 servers, hashing touches 69 servers a query. Huddle touches 1.3 with the default number of leased copies, 1.8 with 2,000, and 2.9
with none. The best rival touches 1.65 with 2,000, and 3.7 with none. On restless traffic with too small a budget, hashing
touches 57 and Huddle 19. **It misses two of the goals that were set for it,** both with 2,000 copies, which 0.3 met. It meets the others, on the reference workloads and on two real
traces.

[Concepts](../../docs/concepts.md) defines the words. The *read limit* is the most items that one server should serve in a second.
Moving an item has a *price*, which is 10 visits here unless a
table says otherwise. A real cluster starts at 10, and then measures its own.

These figures come from `huddle simulate`, which runs the production policy on a modelled cluster.
Fan-out is the mean over the second half of a run. [0.3's benchmarks](0.3-benchmarks.md) say what it is
worth in queries a second.

## Where Huddle loses, or gains little

- **Few copies.** Since 0.4, [loud sets are copied too](../loud-copies.md), and take room from the best-sellers. With `--copies 2000`, `popular` touches 1.35 servers and `tallow` 1.79,
  where 0.3 touched 1.00 and 1.51. With the default of 10,000 they touch 0.80 and 1.30. Many more writes also wait for a copy: on `bazaar` 53%, where 0.3 had 24%.
- **Queries with nothing in common.** On `random` nothing can be gathered, and Huddle rightly moves
  nothing. Random triples of replicas would touch a fifth fewer servers than its fixed cells do.
- **A short budget.** With a quarter of the budget, `tallow` touches about 20 servers, and with a tenth, 36.
  Periodic repartitioning is as good there, and knowing every set would gain only about 5%. Ten times
  the budget gains nothing.
- **Stray items, and popularity without sets.** Each stray costs a visit wherever the rest are, so
  `noisy` stays at 20 of 36, and `skewed` at 32 of 35.
- **Sets that change faster than they can move.** `flip-flop` and `long-tail` gain only 2 to 3 times, and
  periodic repartitioning does better on the first.
- **Sets that are too hot or too large for one cell** are split, and into more pieces than they need
  be: see `hot` and `giant`. Copies help hot sets, but only while routers are few.
- **Caution has a cost.** Moving at once wins on pure `drift`, though it spends its whole budget on most
  other things. On about half of the 24 hard cases some rival has a lower fan-out.
- **Few servers.** With four cells a query can save three visits at most, so a set must be read hundreds of
  times to pay for its moves. Shorter-lived ones stay where they are. On 9 servers `drift` touches 2.03, where 0.3 touched 1.31. Live, such a cluster is
  [often slower than with hashing](0.3-benchmarks.md#12-and-48-servers).
- **Pipelines that merge many users' pages** look like one large set. The pages are not each gathered: a few cells fill up to
  1.75 times their share of the keys, and then it stops ([journal](../shared-connections.md)). The same bound splits a real set
  that is a large part of all the keys.
- **The read limit holds on average.** Over seconds the busiest server passes it, and the default of
  `simulate`, three times the mean, allows far higher bursts ([journal](../balance.md)).
- **A cluster with no slack** gathers only in part, where rivals reach 1.0.
- **The simulator misses its goal of 50,000 queries a second** on most workloads. In 0.3, on one core of a busy machine, it played 18,000 to 68,000.

## The worst case

- **Against hashing,** on any traffic: `visits + price x moves` is at most 1.02 times hashing's visits, plus
  50,000. Evictions that keep a cell within its capacity or load, or that even out busy cells, are outside this bound, and a new
  coordinator leader starts with a new 50,000.
- **Counting rent** is outside that bound. It is kept to a sample while it doesn't pay, but on 12 and 48 servers
  some workloads have still run at [0.8 to 0.9 of hashing's rate](../sampling.md).
- **Against hindsight,** for one item and the anchor that it is given: 9.1 times at the default price.

[The journal](../remaining-gain.md) says why, and what the last bound doesn't cover.

## The reference workloads

Two million items and two hours of 300 queries a second, with `--servers 399 --read-limit 200
--evidence-bytes 16384`, a budget of 3,000 moves a minute, and `--copies 0` unless a row has copies.
[The source](../../tools/workload/src/workload.rs) describes each workload. The policy has one configuration for everything on this page.

There are two seeds. Other columns give the worse of the two, with any goal in brackets. In every row, the busiest server must serve at most 220 items a second, and capacity and
the budget must hold.

<!-- goals -->
| workload | fan-out, each seed | goal | moves a query | busiest server | moves of one item | goals |
|---|---|---|---|---|---|---|
| `steady` | 1.02, 1.02 | 1.1 | 0.0001 (0.005) | 177 | 4 | met |
| `drift` | 1.22, 1.21 | 1.3 | 0.0714 (0.09) | 173 | 6 | met |
| `popular` | 2.42, 2.41 | 3.0 | 0.0002 | 189 | 4 (10) | met |
| `popular`, 2,000 copies | 1.35, 1.34 | 1.15 | 0.0001 | 156 | 3 | **missed: fanout** |
| `tallow` | 2.91, 2.93 | 3.5 | 0.0759 | 185 | 5 | met |
| `tallow`, 2,000 copies | 1.79, 1.78 | 1.65 | 0.0753 (0.09) | 137 | 6 | **missed: fanout** |
| `tallow`, budget 750 | 19.49, 20.61 | - | 0.0399 | 191 | 4 | met |
| `tallow`, 2,000 copies, budget 750 | 17.72, 19.08 | 20 | 0.0399 | 171 | 3 | met |
| `random` | 70.41, 70.44 | as hashing | 0.0000 (0.002) | 85 | 1 | met |
<!-- end -->

This is part of what `--html` wrote in 0.2, for `tallow` with no copies. The budget is the limit
until the first sets have gathered.

![Fan-out, moves and load over two hours of tallow](placement/report.png)

## Restless traffic

`bazaar` has sets that are read 3 to 10,000 times, with members that change, among one-off queries. It wants
three times the budget. These runs have 399 servers and default options, so copies are on. Release 0.2 had 29.6,
31.3 and 26.9 at a budget of 3,000, and 43.5, 46.0 and 41.4 at 750 (commit `4886e80`). The goals were a quarter
lower, and 8% lower. **Both are met only with copies,** which serve the hottest sets and gain less as routers
are added.

*Visits saved* are for each query, less the price of moves and one for each copy revoked. The busiest server
is given against the mean. A write waits if a router holds a copy of its item.

<!-- bazaar -->
| budget | seed | options | hash | Huddle | visits saved | busiest server | writes that wait |
|---|---|---|---|---|---|---|---|
| 3,000 | 1 |  | 56.2 | 19.1 | 34.8 | 1.7x | 53% |
| 3,000 | 2 |  | 57.7 | 19.9 | 35.5 | 1.6x | 52% |
| 3,000 | 3 |  | 57.2 | 17.0 | 37.7 | 1.7x | 58% |
| 750 | 1 |  | 56.2 | 26.6 | 28.5 | 1.7x | 55% |
| 750 | 2 |  | 57.7 | 28.4 | 28.2 | 1.5x | 55% |
| 750 | 3 |  | 57.2 | 24.3 | 31.6 | 1.8x | 61% |
| 3,000 | 1 | `--copies 0` | 56.2 | 23.4 | 31.3 | 2.5x | 0% |
| 3,000 | 1 | `--copies 0 --read-limit off` | 56.2 | 22.3 | 32.4 | 4.3x | 0% |
| 3,000 | 1 | `--routers 32` | 56.2 | 22.5 | 31.4 | 2.3x | 32% |
| 750 | 1 | `--copies 0` | 56.2 | 42.0 | 13.9 | 2.2x | 0% |
| 30,000 | 1 |  | 56.2 | 7.7 | 43.1 | 1.6x | 50% |
<!-- end -->

## The price

`--move-price` from 1 to 64, at a fifth of the size, with an ample budget and otherwise default options. Each entry
is the fan-out, and in brackets the whole cost, with hashing as 1. The last five workloads model services, and
the last four were not used to make the policy.

<!-- prices -->
| workload | hash | price 1 | price 3 | price 10 | price 30 | price 64 |
|---|---|---|---|---|---|---|
| `tallow` | 24.6 | 1.2 (0.06) | 1.2 (0.07) | 1.2 (0.09) | 1.5 (0.14) | 2.5 (0.23) |
| `bazaar` | 23.5 | 4.2 (0.23) | 4.2 (0.27) | 5.0 (0.36) | 8.4 (0.53) | 13.4 (0.65) |
| `fleeting` | 25.5 | 25.0 (1.01) | 25.4 (1.00) | 25.4 (1.00) | 25.4 (1.00) | 25.4 (1.00) |
| `storefront` | 22.3 | 3.2 (0.19) | 3.4 (0.27) | 5.9 (0.41) | 10.2 (0.49) | 13.4 (0.65) |
| `feed` | 22.8 | 2.0 (0.11) | 2.1 (0.13) | 3.0 (0.20) | 9.4 (0.51) | 13.9 (0.67) |
| `tiles` | 22.0 | 1.3 (0.07) | 1.3 (0.08) | 1.7 (0.11) | 3.0 (0.19) | 6.6 (0.38) |
| `dashboards` | 23.1 | 2.7 (0.15) | 2.9 (0.16) | 3.4 (0.20) | 5.1 (0.32) | 7.7 (0.47) |
| `features` | 21.3 | 1.5 (0.08) | 1.5 (0.09) | 1.5 (0.12) | 2.8 (0.28) | 8.4 (0.51) |
<!-- end -->

## Rivals

Each has the same capacity, budget, copies and read limit, and is chosen with `--policy`. `triples`, `at-once` and `groups`
have since been deleted: their figures are those of 0.3, and commit `49d9341` has their code.

| policy | what it does |
|---|---|
| `hash` | Items stay at home. Routers copy the items that they read most. |
| `triples` | An item's replicas are any three servers. A query picks the fewest that cover it. |
| `at-once` | Every query pulls its items together. |
| `ski-rental` | An item moves once it has wasted the price of a move. |
| `periodic` | Every minute, the log of all queries is partitioned, and the best moves are made. |
| `groups` | Evidence is kept for groups of items, by the cell that wants them, and groups bid for items. |

The last four are favoured. They decide in one place, know every item's rate and every cell's load at
once, and only `groups` has a limit on its memory. `periodic` partitions in no time; at two billion
items it would have to digest 18 million queries a minute. But we tuned them less than Huddle, and
they are our own implementations. `ski-rental` and `periodic` run at the price of 4 that they were tuned at. [The journal](../rivals.md) has what we tried.

In brackets is the share of the budget used in the second half. The best is in bold. † marks a run
whose busiest server passed 220, which doesn't count.

<!-- rivals -->
| workload | Huddle | hash | triples | at-once | ski-rental | periodic | groups |
|---|---|---|---|---|---|---|---|
| `steady` | **1.02** (0%) | 68.25 | 55.62 | **1.02** (1%) | **1.02** (1%) | **1.02** (1%) | **1.02** (0%) |
| `drift` | 1.22 (42%) | 69.41 | 56.61 | **1.09** (46%) | 1.44 (46%) | 2.06 (44%) | 1.30 (44%) |
| `popular` | 2.42 (0%) | 69.66 | 56.73 | 3.85 (97%) | 3.83 (1%) | **2.40** (1%) | 3.33 (4%) |
| `popular`, 2,000 copies | 1.35 (0%) | 59.37 | 51.08 | 1.02 (0%) | 1.02 (0%) | 1.02 (0%) | **1.00** (0%) |
| `tallow` | **2.91** (42%) | 69.40 | 56.49 | 5.79 (97%) | 4.52 (45%) | 3.72 (42%) | 3.83 (49%) |
| `tallow`, 2,000 copies | 1.79 (41%) | 60.16 | 51.25 | 3.24 (97%) | 1.72 (46%) | 2.35 (43%) | **1.65** (44%) |
| `tallow`, budget 750 | **19.49** (96%) | 69.40 | 56.49 | 31.73 (97%) | 31.70 (97%) | 19.61 (97%) | 30.35 (97%) |
| `tallow`, 2,000 copies, budget 750 | **17.72** (96%) | 60.16 | 51.25 | 28.64 (97%) | 29.53 (97%) | 18.04 (97%) | 28.61 (97%) |
| `random` | 70.41 (0%) | 70.41 | **57.35** | 70.39 (97%) | 70.41 (0%) | 70.41 (0%) | 70.41 |
<!-- end -->

## The budget

`tallow` again, with no copies but in the last column.

<!-- sweep -->
| moves a minute | Huddle | at-once | ski-rental | periodic | groups | Huddle, 2,000 copies |
|---|---|---|---|---|---|---|
| 300 (0.1x) | 36.47 (96%) | 50.69 (97%) | 50.40 (97%) | **36.03** (97%) | 49.24 (97%) | 34.72 (96%) |
| 750 (0.25x) | **19.49** (96%) | 31.73 (97%) | 31.70 (97%) | 19.61 (97%) | 30.35 (97%) | 17.72 (96%) |
| 3,000 (1x) | **2.91** (42%) | 5.79 (97%) | 4.52 (45%) | 3.72 (42%) | 3.83 (49%) | 1.79 (41%) |
| 30,000 (10x) | **2.97** (4%) | 4.99 (96%) | 4.52 (4%) | 3.67 (4%) | 3.84 (5%) | 1.80 (4%) |
<!-- end -->

![Fan-out against the move budget](placement/budget.svg)

## Real traces

`--servers 120 --slack 0.1 --passes 100 --copies 0 --read-limit off`. Hashing alone needs more slack than that,
so cells may really hold 24% more than the mean on the first trace, and 28% on the second. Mt-KaHyPar is given
the same, and the whole trace beforehand, and moves for free. (Before 0.3 this page gave it only 10%, which
flattered Huddle.) Every pass repeats the same queries.

<!-- real -->
| trace | goal | Huddle | hash | triples | at-once | ski-rental | periodic | groups | Mt-KaHyPar |
|---|---|---|---|---|---|---|---|---|---|
| `ego-facebook` | 3.8 | 3.15 (2%) | 20.82 | 18.19 | 4.59 (99%) | 3.31 (4%) | 3.28 (0%) | 5.26 (99%) | **2.72** |
| `online-retail` | 11.0 | 7.65 (0%) | 16.00 | 13.64 | 14.52 (96%) | 11.94 (0%) | 11.78 (0%) | 14.72 (96%) | **7.36** |
<!-- end -->

Below, *unseen queries* are from a second run that leaves out every fifth query (`--unseen-every 5`), and then
asks what those would touch, without copies. These catalogues have about 4,000 items, so 2,000
copies hold half of each, and they have no writes: that row says little about a larger store.

<!-- real_unseen -->
| trace | placement | fan-out | on unseen queries | busiest server |
|---|---|---|---|---|
| `ego-facebook` | Mt-KaHyPar | 2.72 | 2.96 | 431 (3.9x the mean) |
| `ego-facebook` | Huddle, no read limit, no copies | 3.15 | 3.14 | 457 (4.1x the mean) |
| `ego-facebook` | Huddle, no copies | 3.25 | 3.36 | 284 (2.6x the mean) |
| `ego-facebook` | Huddle, 2,000 copies | 1.55 | - | 42 (2.4x the mean) |
| `online-retail` | Mt-KaHyPar | 7.36 | 7.63 | 421 (6.0x the mean) |
| `online-retail` | Huddle, no read limit, no copies | 7.65 | 7.89 | 300 (4.3x the mean) |
| `online-retail` | Huddle, no copies | 8.84 | 9.02 | 205 (2.9x the mean) |
| `online-retail` | Huddle, 2,000 copies | 1.52 | - | 13 (2.3x the mean) |
<!-- end -->

`ego-facebook` has one query for each person's friends (SNAP; McAuley and Leskovec, 2012).
`online-retail` has one for each invoice of a shop (UCI; Chen, Sain and Guo, 2012). Sets of one item
are dropped, and sets of over 200 are cut into pages. The traces are not in this repository.

## Workloads written to hurt

At 0.3 of the full size: 120 servers, 90 queries a second and 900 moves a minute, with the same read
limit and evidence. One seed. The policy was fixed after it had failed on some of these, so they are
no longer a blind test. `cargo test -p huddle-placement-sim` keeps smaller ones as regression tests.

<!-- hard -->
| workload | hash | Huddle | at-once | ski-rental | periodic | groups |
|---|---|---|---|---|---|---|
| `storm` | 24.64 | **1.00** (0%) | 1.59 † (2%) | **1.00** (0%) | **1.00** (0%) | **1.00** (0%) |
| `fleeting` | 36.83 | **36.83** (0%) | **36.72** (97%) | **36.81** (97%) | **36.83** (9%) | **36.81** (97%) |
| `bait` | 36.81 | **36.81** (1%) | **36.78** (97%) | **36.80** (61%) | **36.81** (0%) | **36.81** (0%) |
| `hot` | 32.70 | 1.95 (0%) | 1.65 (0%) | **1.63** (0%) | 1.94 (0%) | **1.63** (36%) |
| `flash` | 33.73 | 1.94 (15%) | **1.80** (47%) | 2.06 (17%) | 8.24 (10%) | 1.99 (56%) |
| `diurnal` | 32.37 | **1.00** (0%) | **1.00** (0%) | **1.00** (0%) | **1.00** (0%) | **1.00** (0%) |
| `giant` | 34.71 | 4.77 (5%) | 5.92 (96%) | 34.71 (0%) | **4.70** (1%) | 34.61 (18%) |
| `sparse` | 34.75 | **1.19** (12%) | 1.51 (6%) | **1.19** (3%) | 1.40 (14%) | 1.70 (96%) |
| `chain` | 35.06 | 1.70 (4%) | 1.37 (97%) | 1.80 (1%) | 1.70 (4%) | **1.33** (95%) |
| `overlap` | 35.11 | 3.03 (1%) | 5.75 (97%) | 12.28 (6%) | **2.90** (0%) | 11.94 (97%) |
| `flip-flop` | 33.40 | 11.68 (43%) | 12.97 (96%) | 16.42 (97%) | **9.10** (88%) | 16.39 (95%) |
| `tiny` | 2.90 | **1.00** (0%) | **1.00** (0%) | **1.00** (0%) | 1.93 (0%) | 1.12 (2%) |
| `huge` | 6.84 | 1.58 (26%) | **1.35** (95%) | 1.60 (86%) | 1.82 (6%) | 6.83 (96%) |
| `contended` | 34.05 | 1.86 (0%) | 3.62 (97%) | 3.30 (0%) | **1.83** (0%) | 2.96 (2%) |
| `noisy` | 36.04 | **20.30** (0%) | 20.89 (97%) | **20.29** (0%) | **20.29** (0%) | **20.30** (1%) |
| `skewed` | 34.71 | 32.06 (3%) | 34.38 (97%) | 34.71 | **31.42** (4%) | 34.73 (3%) |
| `long-tail` | 33.58 | **16.45** (96%) | 21.99 (97%) | 20.82 (97%) | 24.74 (5%) | 16.98 (95%) |
| `contended`, 2,000 copies | 34.05 | **1.63** (1%) | 3.61 (97%) | 3.29 (0%) | 1.83 (0%) | 2.96 (2%) |
| `storm`, no read limit | 24.64 | **1.00** (0%) | **1.00** (0%) | 1.02 (0%) | 9.21 (0%) | **1.00** (0%) |
| `giant`, no read limit | 34.71 | **1.00** (0%) | **1.00** (0%) | 34.71 (0%) | **1.00** (0%) | 34.61 (18%) |
| `tallow`, 95% full | 35.03 | **2.33** (51%) | 6.39 (97%) | 4.14 (48%) | 2.70 (53%) | 3.47 (51%) |
| `steady`, no slack | 34.65 | 3.29 (0%) | **1.00** (0%) | 1.01 (0%) | 1.01 (1%) | **1.00** (0%) |
| `drift`, 9 servers | 3.00 | 2.03 (9%) | **1.00** (33%) | 1.24 (25%) | 1.06 (28%) | 1.09 (28%) |
| `drift`, 999 servers | 88.14 | 1.22 (55%) | **1.17** (65%) | 1.44 (65%) | 2.39 (61%) | 1.45 (59%) |
<!-- end -->

Some are harder at full size, where a hot set has more readers and a query has more cells to miss.
On `giant` the busiest server just passes 220.

<!-- hard_at_full_size -->
| workload | hash | Huddle | budget used | busiest server | fullest cell |
|---|---|---|---|---|---|
| `storm` | 33.5 | 1.04 | 2% | 108 | 83% |
| `hot` | 67.1 | 9.39 | 0% | 184 | 85% |
| `giant` | 70.4 | 4.72 | 7% | 198 | 89% |
| `tallow`, 95% full | 69.4 | 2.92 | 52% | 186 | 98% |
<!-- end -->

## Workloads that it was not tuned on

Each seed of `builtin:drawn` has its own sizes, overlap, noise, writes and kinds of drift, and gets its
own cluster of 12 to 999 servers, with its own rate, budget, slack and limits. These 30 seeds played no
part in making the policy. Figures are geometric means. Release 0.2 had a fan-out of 2.81 on them, which is 5% lower
([the journal](../remaining-gain.md) has a like loss in 0.3, and what it bought).

| | Huddle | ski-rental | periodic |
|---|---|---|---|
| fan-out | **2.95** | 3.89 | 4.39 |
| items moved, against Huddle | 1 | **0.99** | 1.16 |
| busiest server, against Huddle | **1** | 1.04 | 1.25 |

    scripts/held_out.py --seeds 101-130 target/release/huddle{,:ski-rental,:periodic}

`ski-rental` is more than 2% lower on one seed, by 16%, and `periodic` on six, by 26% at most. `huddle simulate --causes` shows
where the remaining visits go, and [the journal](../held-out.md) how few of them could be saved.

## How far to trust the simulator

It has the production ledgers, market, planners, copy choosers and hint table. Moves take 100 ms,
eight routers hear of them 100 ms later, and wrong hints cost redirects. It has no faults, no queues
and no hedged reads, and all values are the same size. Its routers never restart and never sample,
so it says nothing of a table too small for the displaced items.

`scripts/live_against_simulator.py` plays `tallow` at a tenth of its size to it and to 39 real servers.
One run each, at 1,500 queries a second through one gateway, with no error or wrong answer:

| copies | simulated | live | difference |
|---|---|---|---|
| 0 | 2.27 | 2.26 | -0.3% |
| 2,000 | 1.43 | 1.49 | +4.5% |

## Running it again

    cargo build --release
    scripts/placement.py --again . --real FOLDER    # rewrites the tables above; about two hours of CPU
    target/release/huddle simulate your-queries.trace --servers 120 --html report.html

[runs.jsonl](placement/runs.jsonl) has the options and every figure of each run. Replays are
deterministic; Mt-KaHyPar varies by about 1%. The opening of
[the placement crate](../../crates/placement/src/lib.rs) says how the policy decides.

## On a live cluster

`simulate` is told the price of a move. A cluster [measures its own](../move-price.md): on 399 servers of one machine it
was 3 to 4 visits on `steady`, about 9 on `tallow`, and 10 to 13 on `bazaar`. `huddle status` shows it, and what was saved.
[0.3's benchmarks](0.3-benchmarks.md) have the live runs on one machine, and [another log](0.3-scale.md#separate-machines) those on separate ones.

These two are single short runs, from before the release. With a core for each of 12 servers, the busiest used
1.30 times the mean CPU on `tallow`, 1.27 on `bazaar` and 1.08 on `flash`.

    # at 64f3d78
    TMPDIR=/dev/shm scripts/compare.py --rows defaults --workloads tallow,bazaar,flash --servers 12 --pin \
        --systems huddle --rounds 1 --fresh-warmup 10

On `tallow` at 48 servers on disk, copies raised the rate from 27,000 to 30,000 and cut the fan-out from 2.6 to 2.0.
A write's median rose from 3.5 to 4.0 ms, and its p99 from 23.2 to 23.7.

    # at 5ac94b7
    scripts/compare.py --rows defaults --workloads tallow --servers 48 --systems huddle,no-copies \
        --rounds 1 --scale 0.25 --hours 3 --fresh-warmup 8

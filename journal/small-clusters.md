# How does placement notice that it can't win?

**The problem.** On 12 servers, 13 of 29 workloads ran at under 0.95 of hash placement's rate ([the runs](runs/small.csv)).
Among four cells a query can save at most three visits, about a quarter of its CPU. The losers were of three kinds.

| kind | examples | what the runs showed |
|---|---|---|
| moves that save nothing | `skewed`, `noisy` | the fan-out stayed at 4, and `skewed`'s hot items piled up in one cell |
| savings that don't pay for their moves and evidence | `features`, `feed`, `long-tail` | about one visit saved, and 10% more CPU |
| uneven load | `giant`, `chain`, `overlap`, `huge` | less CPU, but the busiest server used twice the mean |

## Moves that save nothing

Rent assumes that a visit ends once the items that pay it have gone. With 25 items in a visit, one stray is enough to keep it.
So a visit that reads an item which the ledger doesn't know now pays no rent (`ledger/observe.rs`).

    huddle simulate builtin:NAME,scale=0.25,hours=1 --servers 12 --rate 35000 --slack 5 --move-price 4 \
        --move-budget 2000000 --read-limit off --json

| moves in 8 s (busiest server over the mean) | `skewed` | `noisy` | `unrelated` | `merged` |
|---|---|---|---|---|
| 0.3 | 14,597 (2.5) | 14,303 (1.2) | 14,183 (3.1) | 14,105 (1.7) |
| skip a visit with an item that was not *read* lately | 14,806 (2.5) | 12,463 (1.2) | 14,443 (3.1) | 12,850 (1.6) |
| **no rent if an item has no *entry*** | 1 (1.0) | 1,091 (1.0) | 497 (2.2) | 0 (1.0) |

The first try failed because at these rates nearly every item has been read in the last minute. The ledger's table
forgets within a second whatever isn't read again, which is the test that we needed.

It forgets real members too. With a ledger of 16 KB on 13 cells, `giant` went from a fan-out of 1.1 to 2.3. So the rule needs at least three
known items in the visit, and two for every three cells: that gives 1.1 again. At three items, `skewed` makes 196 moves.
On 20 cells, ten other workloads changed by no more than their noise, and on 40 so did two real traces.

## Savings that don't pay

[The sample](sampling.md) of queries that placement learns from grew with the visits saved, whatever the moves had cost. It now
grows with what is left after their price, and spends half of that at most. A workload that hardly gains stays at a sixteenth of its sets,
and a change of traffic shows in that sixteenth. In the same runs:

| 0.3; now | `feed` | `long-tail` | `storefront` | `tallow` |
|---|---|---|---|---|
| moves a query | 0.15; 0.07 | 0.19; 0.02 | 0.11; 0.06 | 0.06; 0.06 |
| visits saved, after moves | 12%; 15% | 11%; 16% | 27%; 25% | 56%; 55% |

## Uneven load

[Levelling](busy-cells.md) moves whole sets from half of the read limit on. A server with two reading threads used to divide its CPU
by three, so it showed 67% while both were full. It now also counts those threads by themselves.

## Live

We asked for 0.97 of hash placement's rate and at most 1.05 of its CPU, on every workload. **That is not reached, and most were not run.**
These are 11 of 31 workloads on 12 servers, at `79592a6`: nine that lost in 0.3, `random` and `tallow`. Each is **one pair** of runs, with its own seed.
During the pairs marked †, the machine's host kept its cores waiting, so those may be wrong by 0.1 or more. No request failed, and no answer was wrong.

| | rate over hashing, 0.3 | now | CPU over hashing | fan-out |
|---|---|---|---|---|
| `skewed` † | 0.83 | 1.15 | 0.90 | 4.0 |
| `features` † | 0.87 | **0.93** | **1.09** | 3.1 |
| `feed` † | 0.87 | **0.89** | **1.11** | 3.5 |
| `giant` † | 0.75 | 1.09 | 0.93 | 4.0 |
| `bazaar` † | 0.89 | 1.04 | 0.97 | 3.9 |
| `long-tail` | 0.89 | 1.00 | 1.01 | 3.7 |
| `huge` | 0.88 | 1.02 | 0.98 | 2.4 |
| `noisy` | 0.93 | **0.96** | 1.04 | 4.0 |
| `random` | 0.97 | 0.99 | 1.02 | 4.0 |
| `overlap` | 0.91 | 0.99 | 1.01 | 2.5 |
| `tallow` | 1.03 | 1.06 | 0.91 | 1.9 |

    TMPDIR=/dev/shm scripts/compare.py --rows defaults --workloads NAME --servers 12 --systems hash,huddle \
        --scale 0.25 --fresh-warmup 5 --seconds 3 --rounds 1

`skewed` and `giant` gathered nothing, so their leads are noise. `giant` and `huge` no longer lose partly because they have gathered less by then.
An earlier try ran two clusters side by side, on 16 cores each. It gave `random` 1.44 and then 0.77, so it shows nothing about small differences.
Its quiet pairs on 48 servers were `bazaar` 1.08, `flip-flop` 0.90, `long-tail` 0.82, `noisy` 1.04, `fleeting` 1.23 and `random` 0.92.

## What it costs, and what is left

- **A cold start among four cells is slower,** since moves come before their savings. Live, at 3,000 queries a second, `tallow` took
  20 s to reach a fan-out of 1.9, where it had taken 15. On 16 cells the simulator shows no difference.
- **The measured price is about half of the real one.** In 0.3's runs, CPU saved and spent add up only if a move costs 1.7 to 2 times what the cluster
  measured. So a workload that breaks even by the cluster's accounts loses: `long-tail` on 48 servers moves over one item a query.
  Doubling the price would raise the fan-out of all traffic, and doubling it only in the savings account would slow every cold start. We did neither.

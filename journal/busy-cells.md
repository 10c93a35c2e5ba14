# Why did gathering stop when every cell was busy?

**The problem.** On 120 busy one-core machines, `bazaar` stayed at a fan-out of 21 to 24, with 0.15 moves a query. As many
servers on one machine reached about 8, with 0.7. Gathering is what would have relieved them.

## Finding the cause

`simulate` had no CPU, so it never ran the real automatic read limit. With `--visit-micros` each server now has a core and a
queue. At those machines' costs it gave 24.4 and 0.16 at the first try, so we could switch the suspects off one by one. These runs have 0.3's policy.

    huddle simulate builtin:bazaar,scale=0.5 --servers 120 --slack 5 --routers 24 --rate 16000 \
        --visit-micros 110 --item-micros 16 --move-price 8 --json

| | fan-out (hashing: 32.7) | moves a query |
|---|---|---|
| 0.3 | 24.4 | 0.16 |
| no copies | 27.1 | 0.17 |
| no copies, ten times the budget | 26.8 | 0.17 |
| no read limit | 16.4 | 0.41 |
| no read limit, no copies, 15 times the memory for evidence | 17.0 | 0.42 |
| the trace at its own pace (`scale=0.3 --rate 90`, no CPU) | 6.0 | 0.39 |

There are two causes, of about the same size.

1. **The trace's speed.** At 16,000 queries a second, half of `bazaar`'s reads are of sets that last under 3 s, and a move takes
   about 0.4 s from its first evidence. No setting changes that. Those sets are loud, so copies and mirrors serve them.
2. **The read limit left no room.** It was 1.25 times the mean, and cells gathered up to 88% of it. With everything scattered,
   every cell is at the mean, which left a tenth. Each admitted set was then counted for 3 s, although many had ended
   by then, and a few such sets used that tenth up. Every cell also counted as congested, and stayed so, so nothing steered new sets.

Switching the limit off is no cure: loud sets then fill single cells, and the modelled p99 goes from 58 ms to 1,600.

## What was chosen

- **A cell's load is averaged over 1 s,** not 3.
- **The levels follow the mean** (`load_levels.rs`). When the mean is above 80% of the limit, the levels for gathering and shedding keep their
  places between the two. A cell at the mean can always gather, also when the load rises faster than the measure of CPU.
- **Congestion is measured against the mean** in a busy cluster, in steps of 5%, so a new set takes the quietest of its four candidates.
- **Levelling** (`ledger/levelling.rs`). A cell that is at half of its limit and 12% above the mean gives one whole set a second to a quieter cell.

The options are behind environment variables in the commit "Try ways to keep gathering and balance in a busy cluster". Each row is the mean of
three seeds. *Slow* is the share of queries that waited over 20 ms. *Busiest* is the busiest cell's CPU, averaged over the run's second half.

`tallow,scale=0.4` on 120 servers, rising to 32,000 a second (`K_RAMP=0.2`, 12 routers):

| | fan-out | mean CPU | busiest | slow |
|---|---|---|---|---|
| 0.3 (`K_WIN=3 K_QUIET=0 K_LEV=0 K_UNEVEN=99`) | 5.8 | 72% | 96% | 9.7% |
| all but the steering (`K_QUIET=0`) | 3.1 | 66% | 87% | 1.1% |
| all but the levelling (`K_UNEVEN=99`) | 3.0 | 65% | 85% | 0.3% |
| **all** | 3.1 | 65% | 85% | 0.04% |

`bazaar,scale=0.7` on 120 servers at 27,500 a second, with loud sets served by ideal mirrors (`K_IDEAL=0.5`), before levelling was written:

| | fan-out | moves a query | slow |
|---|---|---|---|
| 0.3 | 12.8 | 0.15 | 3.5% |
| the short average | 11.2 | 0.19 | 4.2% |
| and the steering | 10.8 | 0.21 | 3.1% |
| **and the levels** | 10.7 | 0.21 | 1.1% |

The busiest cell on 48 servers of uneven speed (`K_HET=0.15 K_FULL=0.68`, `scale=0.4`), where the mean is 56%:

| | 0.3 | steering | and levelling |
|---|---|---|---|
| `tallow`, 11,000 a second | 73% | 69% | 69% |
| `steady`, 12,000 a second | 78% | 75% | 63% |

Levelling does little for `tallow` at this speed: a cell gains or loses a set every few seconds, and one set may be half of its load.

## On separate machines

48 one-core servers, through 12 gateways, with the rate rising evenly for 40 s (`scripts/peak.py`, `--climb`). **One run each,** in this
order, on one build of 0.4 with the options above. Each entry is the p99 in ms, and the fan-out.

| `tallow,scale=0.5,hours=2`, a second | 11,400 | 14,600 | 17,900 | 21,100 | 24,400 |
|---|---|---|---|---|---|
| 0.3's policy | 11, 1.6 | 38, 1.7 | 110, 1.7 | 69, 1.9 | 594, 2.9 |
| **now** | 19, 1.7 | 12, 1.7 | 24, 1.7 | 77, 2.0 | 1,600, 2.4 |
| `K_COMF=0.42` | 8, 1.9 | 15, 2.2 | 14, 2.0 | 104, 2.1 | 279, 2.5 |

A lower limit holds 20 ms a little longer, for a fifth more fan-out. These machines are full at 68% as seen from inside, so it
would suit others less. We kept 60% at first; [copies of loud sets](loud-copies.md) later showed that 45% is better, which it now is.

On `bazaar,scale=0.3,hours=2` the fan-out fell, and moves went on: at 11,400 a second, from 10.5 with 0.08 moves a query to 9.4 with 0.14.
**Its p99 did not improve:** it was over 50 ms from 4,400 a second with either policy. In an earlier pair, nine in ten of the slow queries
waited for a leader, at a third of the mean CPU. That is the work of loud sets' copies and writes, and not the mean load.
That earlier pair had no levelling, and on `tallow` the new policy was then no better than the old.

## What lost

| option | what happened |
|---|---|
| add the load that was admitted to the limit (`K_EXP=1`, an earlier form of the levels) | nothing bounded it: without mirrors, the fan-out fell from 25 to 18, but slow queries rose from 11% to 35% |
| a tighter limit, 1.12 times the mean | 88% of that is below the mean, so an overloaded `tallow` never gathered at all (25.2). This is what led to the levels |
| a limit between the mean and full CPU (`K_MID`) | within the noise; levelling does the same with no split sets |
| never give the rest of a set a second anchor (`K_SAT=255`) | a little less fan-out, and two to three times the slow queries |
| a limit of at least 45% CPU, not 60% (`K_COMF=0.45`) | the busiest cell 66% for 69%, but a fan-out of 1.78 for 1.67 |

## Wrong guesses

We suspected the measured price, the budget, the ledger's size and backpressure first. The model has a fixed price and no
backpressure, and stalled all the same. We also expected less fan-out to save much CPU on these machines. It saves little on `bazaar`:
an item of 2 KB costs a seventh of a visit and a move about twelve visits, so going from 12.8 to 10.7 saves 4%.

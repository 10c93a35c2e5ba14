# Which parts of the policy earn their lines?

**The problem.** An outside measurement of 0.3 switched parts of the policy off in the simulator, and found eight that each changed the total cost by 3% or less.
But the simulator has no races and no CPU, and the total cost doesn't show balance. So we tried each on real processes too.

**The result: one of the eight went, with another that we found on the way: 23 lines in all.** We had expected to delete most of them.

## How we measured

A build of `df4642b` had a switch for each part (some runs of the holdout also had `c27a093`). It wasn't kept: each switch was one line, which the tables describe. *Cost* is the fan-out
plus the price of a move times the moves for each query. *Busiest* is the busiest server's items over the mean.

**Simulated,** on up to 31 cases for each part, with one or two seeds:

| cases | `huddle simulate builtin:NAME,scale=0.1 ...` |
|---|---|
| 13 workloads, five of them models of services | `--servers 48 --rate 30`; two of them also with `--copies 0` |
| four with a short budget | the same, and `--move-budget 100` |
| three on 12 servers | `--servers 12 --rate 3000 --move-price 5` |
| `tallow` and `bazaar` on 399 | `,hours=1 --servers 399 --rate 1000` |
| `hot` and `giant` | `--servers 39 --rate 30 --read-limit 200 --copies 0` |
| six in full cells | `--servers 39 --rate 30 --copies 0`, and `--slack` from 0 to 0.1 |
| busy `tallow` and `bazaar`, at `scale=0.15` | `--servers 48 --slack 5 --routers 12 --visit-micros 110 --item-micros 16 --move-price 8`, and `--rate` 11000 or 6000 |
| the two [real traces](runs/placement.md#real-traces) | `--servers 120 --slack 0.1 --copies 0`, and `--servers 39 --copies 200`; `--passes` 50 or 15 |

**Live,** in 80 runs. The clusters that are compared ran at the same time, on a machine that was busy with other work. So we judged by counts, and CPU is only a hint.
Two equal clusters differed by up to 3% in fan-out, and by a fifth in their busiest server. No answer was wrong. Six runs had errors while the machine was overloaded; the tables mark them with †.

    huddle up --servers 24 --threads 1 --gateway-arg=--threads=1 --move-price 8 --dir /dev/shm/try
    huddle bench builtin:NAME,scale=0.05,hours=4 --gateway 127.0.0.1:6379 --value-bytes 200 --clients 8 --load read --rate 2000 --warmup 8 --seconds 16

`tallow` had `hours=8`. `bazaar` had `scale=0.1,hours=2` and 1,000 queries a second, and `hot` 1,500. `hot` and `online-retail` had no copies.

## In the simulator

The change in cost when a part is switched off. Its median was 0.0 or 0.1% for every part.

| switched off | cases | best | worst | busiest, at worst |
|---|---|---|---|---|
| caution: a bid is low by two standard errors | 31 | -1.8% | +3.0% (`tallow`, short budget) | +6% |
| a third anchor: a set that lies in a few full or congested cells gathers in another | 23 | **-34%** (`giant`) | +1.5% (`ego-facebook`) | +11% (`giant`) |
| both of those | 17 | -38% | +3.0% | +8% |
| the holdout and the noise factor | 31 | -4.4% | +4.0% (`online-retail`) | +26% (`flip-flop`) |
| a second anchor, for the rest of a set whose cell is saturated | 20 | -3.5% | **+23%** (`tallow` on 399) | +5% |
| steering new sets away from congested cells | 18 | -39% (`giant`) | +3.4% | **+35%** (`tallow`) |
| permits in advance | 18 | -12% (`giant`) | **+7.8%** (busy `tallow`) | +12% |
| the cooldown after repeated moves | 25 | -0.4% | +1.3% | +6% |
| the back-off after a write cancels a move | 19 | -0.6% | 0.0% | +1% |
| sampling | 17 | -10.5% (`feed` on 12) | +5.2% (busy `tallow`) | +22% |

## Live

Fan-out with the part, and without it, for each run.

| part | workload | with | without | also |
|---|---|---|---|---|
| caution | `bazaar`, `--move-budget 6000` | 6.57, 6.08 | 6.54, 6.15 | the same moves |
| | `online-retail` | 3.69, 3.96 | 3.79, 4.33 | its budget is ample, so we take this for noise |
| caution and the third anchor | `tallow`; `hot`, `--read-limit 12000` | 1.55; 1.34 | 1.50; 1.40 | `giant` gathered in neither |
| holdout | `online-retail` (the last two also without caution) | 3.69, 3.96, 3.96, 3.91 | 3.91, 3.93, 3.81, 4.00 | |
| | `skewed,scale=0.03`, 48 servers, price 3, 60 s | 13.39, 13.35 | 13.86, 13.97 | a fifth fewer moves and a tenth less CPU without |
| second anchor | `hot` | 1.44, 1.39 | 1.02, 1.34 | busiest 1.9, 2.1 with; 2.7, 1.9 without |
| steering | `tallow`; `bazaar` | 1.55, 1.55; 3.59 | 1.64, 1.46; 3.61 | no clear change in the busiest, on eight cells |
| advances | `bazaar` | 3.59, 3.58, 3.78 | **3.90, 3.91, 3.99†** | `tallow` 1.55 and 1.50 |
| cooldown | `contended` | 1.12, 1.15, 1.12 | 1.14, **1.25, 1.31** | in those two, over 20 times the moves |
| | `flip-flop` | 2.15, 1.85, 1.96 | 2.25, 2.18, 1.82 | |
| back-off | `contended` | 1.12, 1.15, 1.12 | **1.31, 1.37, 1.25** | a tenth more log steps for each item that moved |
| | `bazaar` | 3.59, 3.58, 3.78 | 3.76, 3.56, 4.06† | |
| sampling | `random`, 12 servers, 8,000 a second† | 4.00, 4.00 | 4.00, 4.00 | **leaders' CPU for a visit 32% and 28% higher** without; at 4,000 a second, all servers' 1% |
| | `feed`, 12 servers, 3,000 a second | 3.48 | 2.91 | 1.8 times the moves without, and 7% more CPU |

## What went

- **Caution in bids.** It once [nearly halved the fan-out](short-budget.md) under a short budget. The [forecast](remaining-gain.md) now does that work, since it
  counts on few reads from a set that has had few. At full size, without it and the holdout, `tallow` at a budget of 750 and `bazaar` at 3,000 both cost 0.8% less.
- **The third anchor.** Nothing gained by it, not even in full cells, for which it was written. It kept sending `giant`'s sets to new cells: without it they made half the moves.

## What stays

- **The holdout** (210 lines) was the closest call, and we had deleted it before one more run changed our minds. Without it and caution,
  `builtin:random,scale=0.2 --servers 120 --move-price 4` makes **35,213 moves instead of 187,** and `skewed` on 48 servers at a price of 3 makes 25,479 instead of 550.
  The cost rises by only 1.2 and 0.2%, because the savings account stops it there. But a cluster measures prices as low as those, and would move items for ever
  to no purpose. A fixed factor can't replace it: 0.7 wins back almost half of the loss on `online-retail`, but makes 64,731 moves on `skewed`.
- **Second anchors** matter among many cells, and **steering** matters for balance, which the cost doesn't count.
- **Advances, the cooldown and the back-off** are for delays and races, and show best on real processes. The cooldown is also part of the cure for
  [a bug](bugs.md#a-starved-router-chased-a-hot-item-past-its-deadline).
- **Sampling** saves leaders' CPU where nothing can be gained. It has a price: on few cells, `feed` gathers less.
- **The savings account** wasn't tried. It gives the bound on the worst case.

# The budget that nobody sets

**The problem.** 0.3's default was 60,000 moves a minute, whatever the cluster's size. On 120 separate machines that gave
0.55 to 0.9 of the rate of an ample budget, and our own figures hid it, since they all set an ample one.

## What was chosen

`auto` is 7,500 a minute for each server in a cell, which is the target's own ratio, and never under 60,000.
A draining cell counts until it is removed, since a drain needs permits. The coordinator works the figure out from the map,
and changes the promised one by [the usual rule](lowering-limits.md): up at once, down once the last minute fits.

| option | why not |
|---|---|
| no budget by default | promise 4 would say nothing, and a bug in the policy would have no bound but the savings account |
| follow the measured CPU | the promised figure would change every second |
| a new field in the map | 0.3's routers could not read the map. So `auto` is stored as the largest number, and only once every server is on 0.4 |
| turn 0.3's 60,000 into `auto` at an upgrade | an operator may have chosen it, and it was promised |

None of these was built.

In the simulator, with a modelled CPU, it gathers as well as ten times as much. These are fan-outs, with the visits saved after moves.

| 120 servers | 60,000 | `auto`: 900,000 | 9,000,000 |
|---|---|---|---|
| `tallow,scale=0.5,hours=2` at 25,000 a second | 11.3 (65%) | 2.6 (89.5%) | 2.6 (89.8%) |
| `bazaar` at 18,000 | 22.2 (25%) | 17.8 (34.3%) | 17.7 (34.6%) |

    huddle simulate builtin:NAME --servers 120 --rate RATE --slack 5 --routers 24 --visit-micros 110 --item-micros 16 --move-price 8

On [120 separate machines](runs/peak-120.txt), through gateways and in a closed loop, three runs each in turn. These are queries a second, with the fan-out.

| | `auto` | 10,000,000 | `auto`'s share, by medians | 0.3's default, one run |
|---|---|---|---|---|
| `tallow` | 30,907, 28,847, 30,968 (2.8 to 3.0) | 31,301, 30,750, 31,409 (2.7 to 2.9) | 99% | 16,340 (12.9) |
| `bazaar` | 14,345, 13,702, 13,407 (10.9 to 11.5) | 13,212, 14,677, 14,126 (10.3 to 11.6) | 97% | 11,249 (22.1) |

Each run lasted 10 s after 15 s of warming up, so a budget that runs out only after minutes would not show here.

## The savings account

It held up to a minute's budget, so a large budget let old savings pay for a long run of losses. `bait` is made to do that.
The account now holds at most what hashing would cost in 3 seconds, or the first allowance if that is more.
These are the visits saved in the second half, after the cost of moves:

| the cap | `bait` | `flip-flop` | `diurnal` | `bazaar` | `tallow` | `flash` |
|---|---|---|---|---|---|---|
| a minute's budget, as in 0.3 | -6.2% | 77.1% | 96.9% | 68.3% | 93.6% | 96.0% |
| 100 s of hashing | -3.8% | 76.5% | the same | | | |
| 30 s | -1.8% | 76.8% | the same | | | |
| 10 s, and **3 s** | -1.4% | 77.8% | the same | | | |

    huddle simulate builtin:NAME,scale=0.3 --servers 120 --rate 90 --move-budget 900000

We expected a small cap to slow `flip-flop`, which regroups everything at once. It doesn't: the first sets to gather pay for the next.
Cells report once a second, so a cap much under 3 s would lose savings before they could be spent.

## Saying what holds the gain back

The status names the budget while a move must save 1.5 times its price to win a permit, *and* half of the budget was used.
Without the second test it would blame the budget when the savings account withholds permits, as on `bait`.
It names the capacity while items wait for a cell that can make no room, or while most cells have none: routers
choose no full anchor, so nothing waits then.

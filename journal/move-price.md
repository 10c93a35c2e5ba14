# What a move costs

**The problem.** Rent is counted in visits, so the price of a move must be too.

`scripts/move_cost.py` measures both in CPU time, over every server and the gateway, on 12 servers
with 2 KB values. A visit is the extra cost of reading four keys from four cells rather than one,
over three. Two runs, on a machine that was busy with other work:

| | first run | second run |
|---|---|---|
| a visit | 63 us | 74 us |
| a move of 1 item, in visits an item | 49.9 | 55.2 |
| 2 items | 26.6 | 31.6 |
| 8 items | 10.0 | 7.7 |
| 32 items | 4.7 | 4.0 |
| 128 items | 3.2 | 3.0 |

So each item costs about 3 visits, and each move about 50 more, for its commits on three replicas
of the source, the target and the homes. We had not expected the second number.

**What was chosen.** The price is 4: the cost of an item in a move of about 32. It does not cover
the fixed part of a small move, and most moves are small. A new set is scattered, so in replays of
`tallow` a move carried 3.2 items on 13 cells and 1.6 on 133.

Charging that part too would make the price about 30 on a large cluster. We decided against it, on
paper:

- Where sets last, it would change little. An item of `drift` goes on to save hundreds of visits,
  so the learned threshold would still be the lowest one allowed.
- With the same bounds, that lowest threshold would be 8 rather than 1.1. Waiting for a rent of 4
  already takes `drift` from 1.20 to 1.43 ([rent-or-buy.md](rent-or-buy.md)).
- The budget is what bounds the CPU that moves take, and an operator sets that.

**What it costs.** For sets whose items save between 4 and about 30 visits each in their lives,
Huddle lowers fan-out and spends more CPU than it saves. The worst-case bound is for a price of 4;
against a price of 30, a bet that is lost at once costs about 28 times the optimum. Cheaper small
moves would do more for throughput under drift than any change to the policy.

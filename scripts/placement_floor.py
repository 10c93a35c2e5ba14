#!/usr/bin/env python3
"""Estimates the least fan-out that `popular` and `tallow` allow, from how they are generated.

These are estimates for a policy that knows every set and its rate, not proofs. In particular, they
take a new set to be wholly scattered, though part of it comes in pieces that already lie together.
"""

import math
import random
from collections import Counter
from statistics import mean

CELLS, SETS, RATE, CELL_READ_LIMIT, STRAYS = 133, 600, 300, 600, 0.3
PARTS_READ = [0.5 + step / 38 for step in range(20)]


def best_seller_visits(shares):
    """A query reads 0 to 6 best-sellers, which lie on cells with these shares of their reads."""
    return sum(mean(1 - (1 - share) ** count for count in range(7)) for share in shares)


def set_visits(moved_items):
    """The visits for a query's set, if that many items are where they save most."""
    draw = random.Random(1)
    weights = [(rank + 10) ** -0.8 for rank in range(SETS)]
    visits, pieces = 0, []
    for weight in weights:
        sizes = sorted(Counter(draw.randrange(CELLS) for _ in range(draw.randint(40, 240))).values())
        costs = [weight / sum(weights) * mean(1 - (1 - part) ** size for part in PARTS_READ) for size in sizes]
        visits += sum(costs)
        pieces += zip(costs[:-1], sizes)
    for cost, size in sorted(pieces, key=lambda piece: -piece[0] / piece[1]):
        moved_items -= size
        visits -= cost if moved_items >= 0 else 0
    return visits


def main():
    share = CELL_READ_LIMIT / (3 * RATE)
    limited = best_seller_visits([share, 1 - share])
    print(f"popular, no read limit: {1 + best_seller_visits([1]):.2f}")
    print(f"popular: {1 + limited:.2f}")
    print(f"tallow, if new sets cost nothing: {1 + limited + STRAYS:.2f}")
    for budget in (750, 300):
        # Sets die at the rate of one an hour each, and take their moved items with them.
        alive = [60 * budget * (1 - math.exp(-hours)) for hours in (1.1, 1.3, 1.5, 1.7, 1.9)]
        print(f"tallow, budget {budget}: {mean(map(set_visits, alive)) + limited + STRAYS:.1f}")


if __name__ == "__main__":
    main()

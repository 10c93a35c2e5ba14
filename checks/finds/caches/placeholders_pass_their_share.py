#!/usr/bin/env python3
"""A cluster without items is asked for missing keys, with no fault. They may take 2% of a server's capacity.

--control has one cell, so that no placeholder moves.
"""

import random
import time

from case_rig import CONTROL, main

CAPACITY = 1 << 20


def case(cluster):
    client = cluster.found(3 if CONTROL else 9, "--threads", 1, "--capacity", CAPACITY)
    groups = [[f"{'missing' * 10}{group}:{i}" for i in range(20)] for group in range(100)]
    end, most = time.monotonic() + 40, 0
    while time.monotonic() < end:
        for keys in random.sample(groups, len(groups)):
            assert client("MGET", *keys) == [None] * 20
        most = max(most, *(cell["bytes"] for cell in client.status()["cells"]))
        time.sleep(0.2)
    assert client("DBSIZE") == 0
    return most > 0.02 * CAPACITY, f"a cell without items held {most / CAPACITY:.2%} of its capacity"


main(case)

#!/usr/bin/env python3
"""Reads of keys that don't exist make a cluster evict the keys that do. Nothing is written meanwhile.

The cluster holds 85% of its `maxmemory`. The control reads the same names one at a time, which gathers nothing.
"""

import random
import time

from case_rig import CONTROL, existing, info, main, ok

MAXMEMORY = 3_000_000


def case(cluster):
    client = cluster.found(9)
    ok(client, "CONFIG", "SET", "maxmemory-policy", "volatile-lru", "maxmemory", MAXMEMORY)
    keys = [f"session:{i}" for i in range(2450)]
    for i in range(0, len(keys), 50):
        assert set(client.pipeline([("SET", key, "x" * 1000, "EX", 86400) for key in keys[i : i + 50]])) == {"OK"}
    time.sleep(2)
    assert existing(client, keys) == len(keys)
    used = info(client, "used_memory")
    groups = [[f"page:{group}:{i:0100}" for i in range(20)] for group in range(1000)]
    end = time.monotonic() + 45
    while time.monotonic() < end:
        group = random.choice(groups)
        client("MGET", *([random.choice(group)] if CONTROL else group))
    lost = len(keys) - existing(client, keys)
    return lost, (
        f"the keys took {100 * used / MAXMEMORY:.0f}% of maxmemory; after 45 s of reads of absent keys, "
        f"{lost} of {len(keys)} were gone, and used_memory was {info(client, 'used_memory')}"
    )


main(case)

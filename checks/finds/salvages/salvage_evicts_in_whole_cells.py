#!/usr/bin/env python3
"""A salvage makes cells that the plan calls whole evict keys, though the cluster's keys never pass `maxmemory`.

The salvaged disk still has items that have since moved to a new cell, and they are counted twice during the mend.
`--control` sets no `maxmemory`.
"""

import time

import case_rig
import rig


def case(cluster):
    client = cluster.found(6)
    keys = [f"session:{i}" for i in range(10_000)]
    case_rig.set_all(client, keys, "x" * 1000, "EX", 3600)
    limit = 0 if case_rig.CONTROL else sum(cell["bytes"] for cell in client.status()["cells"]) * 110 // 100
    case_rig.ok(client, "CONFIG", "SET", "maxmemory-policy", "volatile-lru", "maxmemory", limit)
    old, *others = client.status()["cells"][1]["servers"]
    cluster.stop(old)
    cluster.start(*range(6, 12))
    time.sleep(4)
    case_rig.ok(client, "HUDDLE.ADMIN", "ADD-CELL", 2)
    assert rig.within(90, lambda: client.status()["cells"][1]["items"] < 2700), "the items didn't move"
    time.sleep(5)
    safe = [key for key, owner in zip(keys, client("HUDDLE.LOCATE", *keys), strict=True) if owner != 1]
    assert case_rig.existing(client, keys) == len(keys)

    cluster.stop(*others)
    cluster.wipe(*others)
    cluster.start(old, *others)
    time.sleep(5)
    assert cluster.recover().losses() == ([1], [])
    case_rig.wait_for_mend(client)
    time.sleep(2)
    lost = len(safe) - case_rig.existing(client, safe)
    return lost, f"{lost} of the {len(safe)} keys of whole cells are gone"


case_rig.main(case)

#!/usr/bin/env python3
"""A lower capacity is refused because a server is down, and yet the cell evicts keys by it.

The cell is a fifth full, by the capacity that is in force before and after. `--control` gives no order.
"""

import time

import case_rig
import rig


def case(cluster):
    client = cluster.found(6, "--capacity", "50MB")
    case_rig.ok(client, "CONFIG", "SET", "maxmemory-policy", "volatile-lru")
    keys = [f"session:{i}" for i in range(20_000)]
    case_rig.set_all(client, keys, "x" * 1000, "EX", 3600)
    fullest = max(cell["bytes"] for cell in client.status()["cells"])
    cluster.stop(5)
    time.sleep(5)
    if not case_rig.CONTROL:
        reply = client("HUDDLE.ADMIN", "CAPACITY", fullest * 103 // 100)
        print("the order gets:", reply)
        assert isinstance(reply, rig.Error) and not reply.startswith("UNKNOWN"), reply
    time.sleep(3)
    lost = len(keys) - case_rig.existing(client, keys)
    return lost, f"{lost} of {len(keys)} keys are gone; a cell held {fullest} of {client.status()['capacity']} bytes"


case_rig.main(case)

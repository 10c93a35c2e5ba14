#!/usr/bin/env python3
"""A lower capacity is refused, and yet a write that met it makes a cache evict a fifth of a cell's keys.

The cells are nearly empty, by the capacity that is in force before and after. With `--full` there is no policy,
and writes get `FULL` for 2 s instead. `--control` gives no order.
"""

import sys
import threading
import time

import case_rig
import rig


def case(cluster):
    client = cluster.found(6, "--capacity", "1GB")
    if "--full" not in sys.argv:
        case_rig.ok(client, "CONFIG", "SET", "cache-databases", 0, "maxmemory-policy", "allkeys-lru")
    keys, replies = [f"k{i}" for i in range(2000)], []
    client.fill(keys, "v" * 1000)
    time.sleep(1.5)
    fullest = max(cell["bytes"] for cell in client.status()["cells"])
    cluster.stop(5)
    words = ("PING",) if case_rig.CONTROL else ("HUDDLE.ADMIN", "CAPACITY", fullest + 30_000)
    order = threading.Thread(target=lambda: replies.append(rig.Client(client.port)(*words)))
    order.start()
    time.sleep(0.7)
    full, end = 0, time.monotonic() + 6
    while time.monotonic() < end:
        full += client("SET", f"new:{time.monotonic()}", "v" * 10_000).startswith("FULL")
        time.sleep(0.03)
    order.join()
    assert case_rig.CONTROL or replies[0].startswith("ERR"), replies
    lost, capacity = len(keys) - case_rig.existing(client, keys), client.status()["capacity"]
    seen = f"{lost} of {len(keys)} keys are gone and {full} writes got FULL; a cell held {fullest} of {capacity} bytes"
    return lost or full, f"{seen}; the order got: {replies[0]}"


case_rig.main(case)

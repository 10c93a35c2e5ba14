#!/usr/bin/env python3
"""Absent keys evict real ones if they come in one WATCH, or in many that are under way together (E6).

With `--together` 200 clients each watch 150 keys at once, and syncs take 0.1 s. In the control the keys are read.
"""

import sys
import time

import rig
from case_rig import CONTROL, Client, existing, main, ok, set_all
from harness.shim import SLOW


def case(cluster):
    shims = rig.with_shims(cluster, slow_ms=100)
    client = cluster.found(3, "--capacity", 4_000_000)
    ok(client, "CONFIG", "SET", "maxmemory-policy", "volatile-lru")
    keys = [f"session:{i}" for i in range(2000)]
    set_all(client, keys, "x" * 1000, "EX", 3600)
    absent = [f"order:{i}:".ljust(100, "0") for i in range(30_000)]
    watchers = [Client(client.port) for _ in range(200 if "--together" in sys.argv else 1)]
    [it.set_syncs(SLOW) for it in shims if len(watchers) > 1]
    for i, watcher in enumerate(watchers):
        watcher.send_all([("MGET" if CONTROL else "WATCH", *absent[i :: len(watchers)])])
    [it.read() for it in watchers]
    time.sleep(5)
    lost = len(keys) - existing(client, keys)
    return lost, f"{lost} of 2000 keys were evicted"


main(case)

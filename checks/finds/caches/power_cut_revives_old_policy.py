#!/usr/bin/env python3
"""After a power cut, a cell evicts by a policy whose end had been confirmed, and deletes keys without an expiry.

Database 2 stops being a cache (OK), and then takes orders. The power fails, and cell 1's machines boot 8 s before
the coordinator's. The cut is SIGKILL and the loss of one file's last change: `map`, which is never synced. Every
other byte of every folder is kept. The control keeps that file too.

`--empty` leaves `map` empty, as a cut after an unsynced rename may. `--together` boots all servers at once.
"""

import sys
import time
from pathlib import Path

from case_rig import CONTROL, existing, main, ok


def case(cluster):
    client = cluster.found(6)
    ok(client, "CONFIG", "SET", "cache-databases", 2, "maxmemory-policy", "allkeys-lru", "maxmemory", "2mb")
    ok(client, "HUDDLE.ADMIN", "CAPACITY", 5 << 30)  # any such order, or a change of seats, syncs the whole map
    time.sleep(2)
    maps = {path: path.read_bytes() for path in (Path(cluster.data(i), "map") for i in range(6))}
    ok(client, "CONFIG", "SET", "maxmemory-policy", "noeviction", "cache-databases", "", "maxmemory", 0)
    ok(client, "SELECT", 2)
    keys = [f"order:{i}" for i in range(10_000)]
    client.fill(keys, "x" * 1000)
    time.sleep(2)
    assert existing(client, keys) == len(keys)
    first = [it["id"] for it in client.status()["servers"] if it["cell"] == 1]
    cluster.stop(*list(cluster.processes))
    for path, before in maps.items():
        if not CONTROL:
            path.write_bytes(b"" if "--empty" in sys.argv else before)
    cluster.start(*first)
    time.sleep(0 if "--together" in sys.argv else 8)
    cluster.start(*(i for i in range(6) if i not in first))
    client = cluster.gateway(range(6))
    client.wait_for_cells(2)
    ok(client, "SELECT", 2)
    lost, policy = len(keys) - existing(client, keys), client("CONFIG", "GET", "maxmemory-policy")[1].decode()
    return lost, f"the policy is {policy}, and {lost} of {len(keys)} confirmed keys without an expiry are gone"


main(case)

#!/usr/bin/env python3
"""An MSET that can never fit evicts the cell's sessions, and then gets FULL. No fault.

A cell of 20 MB holds 12 MB that may not be evicted, and 4 MB of sessions. One MSET brings 10 MB of new keys.
The control sends as much in one value.
"""

import time

from case_rig import CONTROL, existing, main, ok, set_all


def case(cluster):
    client = cluster.found(3, "--capacity", 20_000_000)
    ok(client, "CONFIG", "SET", "maxmemory-policy", "volatile-lru")
    client.fill([f"product:{i}" for i in range(1200)], "x" * 10_000)
    keys = [f"session:{i}" for i in range(4000)]
    set_all(client, keys, "x" * 1000, "EX", 86400)
    time.sleep(1)
    assert existing(client, keys) == len(keys)
    count = 1 if CONTROL else 1000
    reply = client("MSET", *[word for i in range(count) for word in (f"new:{i}", "x" * (10_000_000 // count))])
    assert reply != "OK"
    time.sleep(2)
    lost = len(keys) - existing(client, keys)
    return lost, f"the MSET got {reply[:40]!r}, and {lost} of {len(keys)} sessions were gone"


main(case)

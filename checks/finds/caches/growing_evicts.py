#!/usr/bin/env python3
"""With no write at all, adding a cell evicts keys of a cluster that is well under its `maxmemory`.

`--drain` drains a cell instead.
The control waits as long, and changes nothing.
"""

import sys
import time

from case_rig import CONTROL, existing, info, main, ok
from rig import Error, within

MAXMEMORY = 30_000_000
DRAIN = "--drain" in sys.argv


def case(cluster):
    client = cluster.found(6 if DRAIN else 3)
    ok(client, "CONFIG", "SET", "maxmemory-policy", "volatile-lru", "maxmemory", MAXMEMORY)
    keys = [f"session:{i}" for i in range(22_000)]
    for i in range(0, len(keys), 500):
        assert set(client.pipeline([("SET", key, "x" * 1000, "EX", 86400) for key in keys[i : i + 500]])) == {"OK"}
    time.sleep(2)
    assert existing(client, keys) == len(keys)
    used, reply = info(client, "used_memory"), None
    if not DRAIN:
        cluster.start(3, 4, 5)
        assert within(20, lambda: len(client.status()["servers"]) == 6)
        time.sleep(2)
    if not CONTROL:
        reply = client("HUDDLE.ADMIN", "DRAIN", 1) if DRAIN else client("HUDDLE.ADMIN", "ADD-CELL")
        print(reply)
        if not isinstance(reply, Error):
            client.wait_for_cells(1 if DRAIN else 2, 100)
    time.sleep(5)
    lost = len(keys) - existing(client, keys)
    return lost, (
        f"the cluster held {100 * used / MAXMEMORY:.0f}% of maxmemory; the order got {reply!r}; "
        f"with no write, {lost} of {len(keys)} keys were gone"
    )


main(case)

#!/usr/bin/env python3
"""Reads alone evict other keys of a cluster that is well under its `maxmemory`, since gathering overfills a cell.

One client repeats an MGET of 200 items without expiries. The control reads as much, after `huddle admin pause`.
Only moves may gather them, unless `--bundles` leaves the servers their default memory for copies.
"""

import sys
import time
from collections import Counter

from case_rig import CONTROL, info, main, ok, set_all

MAXMEMORY = 10_000_000


def case(cluster):
    client = cluster.found(9, *([] if "--bundles" in sys.argv else ["--bundle-memory=0"]))
    ok(client, "CONFIG", "SET", "maxmemory-policy", "volatile-lru", "maxmemory", MAXMEMORY)
    if CONTROL:
        ok(client, "HUDDLE.ADMIN", "PAUSE")
    sessions, group = [f"session:{i}" for i in range(5_700)], [f"product:{i}" for i in range(200)]
    set_all(client, sessions, "x" * 1000, "EX", 86400)
    client.fill(group, "x" * 10_000)
    time.sleep(3)
    assert client("DBSIZE") == len(sessions) + len(group)
    used, before = info(client, "used_memory"), Counter(client("HUDDLE.LOCATE", *group))
    end, reads = time.time() + 25, 0
    while time.time() < end:
        client("MGET", *group)
        reads += 1
        time.sleep(0.01)
    time.sleep(2)
    lost, after = len(sessions) + len(group) - client("DBSIZE"), Counter(client("HUDDLE.LOCATE", *group))
    return lost, (
        f"the cluster held {100 * used / MAXMEMORY:.0f}% of maxmemory; {reads} MGETs took the group from cells "
        f"{dict(before)} to {dict(after)}; with no write, {lost} of {len(sessions)} other keys were gone"
    )


main(case)

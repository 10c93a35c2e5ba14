#!/usr/bin/env python3
"""A cache of small items answers FULL for good, and evicts nothing, once its disks are short of space.

Each disk has five times the capacity, and the policy is `allkeys-lru`. Eviction goes only by the capacity, which such a
cell never comes near. Deleting keys by hand makes room, so eviction could. `--control` has larger disks.
"""

import os
import subprocess
import time

from case_rig import AT_END, CONTROL, main, ok
from rig import Error, within

CAPACITY = 20_000_000
DISK = CAPACITY * (30 if CONTROL else 5)
KEYS_MAX = 800_000


def case(cluster):
    for server in range(3):
        os.makedirs(cluster.data(server))
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK}", "none", cluster.data(server)], check=True)
        AT_END.callback(subprocess.run, ["umount", "-l", cluster.data(server)])
    client = cluster.found(3, "--capacity", CAPACITY)
    ok(client, "CONFIG", "SET", "cache-databases", 0, "maxmemory-policy", "allkeys-lru")

    def write(first):
        reply = client("MSET", *[word for i in range(first, first + 1000) for word in (f"visitor:{i}", "1")])
        assert not isinstance(reply, Error) or reply.startswith("FULL"), reply
        return reply == "OK"

    written = 0
    while written < KEYS_MAX and within(40, lambda first=written: write(first)):
        written += 1000
    kept, share = client("DBSIZE"), client.status()["cells"][0]["bytes"] / CAPACITY
    seen = f"{written} keys were written and {written - kept} evicted; the cell is at {share:.0%} of its capacity"
    if written == KEYS_MAX:
        return False, seen
    for first in range(0, written * 4 // 5, 1000):
        client("DEL", *[f"visitor:{i}" for i in range(first, first + 1000)])
    began = time.monotonic()
    assert within(60, lambda: write(written)), "deletes made no room either"
    return True, f"FULL for 40 s: {seen}; it took writes {time.monotonic() - began:.0f} s after deletes by hand"


main(case)

#!/usr/bin/env python3
"""A transaction that deletes as much as it writes evicts other keys. No fault.

A cell of 20 MB holds a catalog of 8 MB and 8 MB of sessions. One transaction deletes the catalog, and writes one of
the same size under new names. With `--rename` it renames each key. In the control the names stay the same.
"""

import sys
import time

from case_rig import CONTROL, existing, info, main, ok, set_all

VALUE = "x" * 10_000


def case(cluster):
    client = cluster.found(3, "--capacity", 20_000_000)
    ok(client, "CONFIG", "SET", "maxmemory-policy", "volatile-lru")
    old, new = ([f"v{version}:{i}" for i in range(800)] for version in (1, 1 if CONTROL else 2))
    client.fill(old, VALUE)
    keys = [f"session:{i}" for i in range(8000)]
    set_all(client, keys, "x" * 1000, "EX", 86400)
    time.sleep(1)
    assert existing(client, keys) == len(keys)
    commands = [("DEL", *old), ("MSET", *[word for key in new for word in (key, VALUE)])]
    if "--rename" in sys.argv:
        commands = [("RENAME", *pair) for pair in zip(old, new, strict=True)]
    reply = client.pipeline([("MULTI",), *commands, ("EXEC",)])[-1]
    time.sleep(3)
    lost = len(keys) - existing(client, keys)
    used = info(client, "used_memory") / 200_000
    return lost, f"EXEC gave {str(reply)[:40]}; {lost} of {len(keys)} sessions were gone; the cell is {used:.0f}% full"


main(case)

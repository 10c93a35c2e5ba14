#!/usr/bin/env python3
"""An idle gateway always refuses a script whose items take 45 MB as overloaded, though 64 MiB should fit (G18, G19).

It has four threads, as by default from four cores on. The control has two. With --bitop the command is a BITOP of
three strings of 16 MiB.
"""

import sys

from case_rig import CONTROL, main, ok


def case(cluster):
    cluster.found(6)
    client = cluster.gateway(range(6), "--threads", 2 if CONTROL else 4)
    count, size = (3, 16 << 20) if "--bitop" in sys.argv else (45, 10**6)
    keys = [f"k{i}" for i in range(count)]
    for key in keys:
        ok(client, "SET", key, "x" * size)
    command = ["BITOP", "OR"] if "--bitop" in sys.argv else ["EVAL", "return redis.call('exists', unpack(KEYS))", count]
    replies = [str(client(*command, *keys))[-70:] for _ in range(5)]
    return all("overloaded" in it for it in replies), set(replies)


main(case)

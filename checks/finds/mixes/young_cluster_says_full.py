#!/usr/bin/env python3
"""In a cluster's first second, a write gets FULL for room that guests take, though the other cells are empty.

The control waits three seconds first.
"""

import time

from case_rig import CONTROL, connect, huddle_up, ok, run, until


def check():
    huddle_up(12, "--capacity", 4_000_000, "--threads", 1, "--gateway-arg=--threads=1")
    until("the cluster serves", lambda: connect(6400)("DEL", *range(40)) == 0)
    client, names = connect(6400), [f"key:{n}" for n in range(40)]
    time.sleep(3 * CONTROL)
    homes = dict(zip(names, client("HUDDLE.LOCATE", *names), strict=True))
    guests, own = [key for key in names if homes[key] != 2][:7], next(key for key in names if homes[key] == 2)
    for key in guests:
        ok(client, "SET", key, "x" * 500_000)
    client("HUDDLE.MOVE", 2, *guests)
    reply = client("SET", own, "x" * 700_000)
    return reply.startswith("FULL"), f"the write got {reply}"


run(check)

#!/usr/bin/env python3
"""Every clock is an hour fast, and is then set right. A script sees TIME go back, with no word from an operator.

The control leaves the clocks fast.
"""

import time

from case_rig import CONTROL
from clock_lab import bad, run_in_lab, within

SCRIPT = "redis.call('INCR', KEYS[1]) return tonumber(redis.call('TIME')[1])"


def case(lab):
    client = lab.found(3, clocks=lambda _: 3600)
    first = client("EVAL", SCRIPT, 1, "counter")
    for server in lab.servers * (not CONTROL):
        lab.set_clock(server, 0)
    time.sleep(3)
    assert within(20, lambda: client("SET", "session", 1, "EX", 60) == "OK")
    second = client("EVAL", SCRIPT, 1, "counter")
    if not bad(second):
        return f"TIME went back by {first - second} s" if second < first else None
    assert within(20, lambda: "accept-clocks" in str(client("EVAL", SCRIPT, 1, "counter")))
    assert within(20, lambda: lab.status() and any(it["set_back_ms"] for it in lab.last["servers"]))
    assert within(20, lambda: client("HUDDLE.ADMIN", "ACCEPT-CLOCKS") == "OK")
    assert within(20, lambda: not bad(client("EVAL", SCRIPT, 1, "counter")))


run_in_lab(case)

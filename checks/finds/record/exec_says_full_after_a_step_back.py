#!/usr/bin/env python3
"""After clocks were set back, EXEC is refused with FULL in an empty cluster, and the order's name is cut off.

The control leaves the clocks fast.
"""

import time

from case_rig import CONTROL
from clock_lab import run_in_lab, within


def case(lab):
    client = lab.found(3, "--threads", 1, clocks=lambda _: 3600)
    assert client("SET", "old", 1, "PX", 10) == "OK"
    time.sleep(2)
    for server in lab.servers * (not CONTROL):
        lab.set_clock(server, 0)
    time.sleep(4)
    assert within(20, lambda: client("SET", "limit", 1, "EX", 60) == "OK")
    reply = client.pipeline([("MULTI",), ("INCR", "limit"), ("SET", "new", 1), ("EXEC",)])[-1]
    return str(reply).startswith("FULL"), reply


run_in_lab(case)

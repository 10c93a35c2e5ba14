#!/usr/bin/env python3
"""Every clock is an hour fast. They are set right, and `huddle admin accept-clocks` follows at once, and succeeds.

Scripts that read TIME are still refused for the hour. In the control the order comes 5 s later.
"""

import time

from case_rig import CONTROL, tool
from clock_lab import bad, run_in_lab, within

SCRIPT = "EVAL", "redis.call('INCR', KEYS[1]) return redis.call('TIME')[1]", 1, "counter"


def case(lab):
    client = lab.found(6, "--threads", 1, clocks=lambda _: 3600)
    assert not bad(client(*SCRIPT))
    time.sleep(3)
    for server in lab.servers:
        lab.set_clock(server, 0)
    time.sleep(5 * CONTROL)
    assert tool(client, "admin", "accept-clocks")[0] == 0
    time.sleep(3)
    if not within(10, lambda: not bad(client(*SCRIPT))):
        return f"13 s after the order: {client(*SCRIPT)}"


run_in_lab(case)

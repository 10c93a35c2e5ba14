#!/usr/bin/env python3
"""Two of five cells restart with clocks that are two hours fast, and delete a key with an hour to live.

Nine of the fifteen clocks are right, and all servers answer. But a server of the coordinator that has just started has
no count of the clocks yet, and that passes for a count without a majority. Here two of those are in the fast cells.
In the control, none is. With --rolling none is either, so the cells are in doubt, until the coordinator's servers are
restarted one by one, with SIGTERM and waiting for /ready. That form's control waits 3 s more after each.
"""

import signal
import sys
import time

from case_rig import CONTROL
from clock_lab import run_in_lab, within

ROLLS = "--rolling" in sys.argv


def case(lab):
    client = lab.found(15, "--threads", 1, "--placement", "hash", clocks=lambda _: 0)
    first = 3 if ROLLS or CONTROL else 1
    (key,) = lab.keys_of(first, 1)
    assert client("SET", key, "cart", "EX", 3600) == "OK"
    fast = lab.cell(first) + lab.cell(first + 1)
    # It is a race with the other servers' next question, so each form has four tries.
    for _ in range(1 if ROLLS else 4):
        lab.kill(*fast)
        [lab.set_clock(it, 7200) for it in fast]
        [it.start() for it in fast]
        assert lab.healthy()
        time.sleep(3)
    for host in [lab.servers[it] for it in lab.coordinators * 4 if ROLLS]:
        lab.kill(host, how=signal.SIGTERM)
        host.start()
        assert within(30, lambda host=host: lab.ready(host))
        time.sleep(3 * CONTROL)
    time.sleep(3)
    [lab.set_clock(it, 0) for it in fast]
    if not within(15, lambda: client("GET", key) == b"cart"):
        return f"the key went early: {client('GET', key)}"


run_in_lab(case)

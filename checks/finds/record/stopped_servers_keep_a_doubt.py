#!/usr/bin/env python3
"""The last readings of servers that are no longer running keep a sound cell's time in doubt.

One cell has three spares, and all clocks are a minute slow. The spares are stopped cleanly. Ten seconds later every
clock is set right. The three running servers agree, but no time to live can be set any more. With --cell, a second
cell is dead instead. In the control they keep running.
"""

import signal
import sys
import time

from case_rig import CONTROL
from clock_lab import bad, run_in_lab, within


def case(lab):
    seated = 6 if "--cell" in sys.argv else 3
    client = lab.found(seated, "--placement", "hash", clocks=lambda i: -60)
    [lab.start(n) for n in range(seated, 6)]
    time.sleep(5)
    number = next(it["id"] for it in lab.status()["cells"] if 0 in it["servers"])
    (key,), own = lab.keys_of(number, 1), lab.cell(number)
    if not CONTROL:
        lab.kill(*[it for it in lab.servers if it not in own], how=signal.SIGKILL if seated == 6 else signal.SIGTERM)
    time.sleep(10)
    assert client("SET", key, "cart", "EX", 3600) == "OK"
    [lab.set_clock(it, 0) for it in lab.servers]
    time.sleep(5)
    assert client("SET", key, "cart") == "OK"
    if not within(15, lambda: not bad(client("SET", key, "cart", "EX", 3600))):
        return f"20 s after all clocks were set right: {client('SET', key, 'cart', 'EX', 3600)}"


run_in_lab(case)

#!/usr/bin/env python3
"""Two clocks that were seen to leap still delete keys early, if they step again while the right server is paused.

The second step is of 0.1 s. The control leaves it out.
"""

import signal
import time

from case_rig import CONTROL
from clock_lab import bad, run_in_lab, within


def case(lab):
    client = lab.found(3, clocks=lambda i: 0)
    keys = [f"session:{i}" for i in range(100)]
    assert set(client.pipeline([("SET", key, "cart", "EX", 3600) for key in keys])) == {"OK"}
    time.sleep(3)
    right, *wrong = lab.cell(0)
    [lab.set_clock(it, 7200) for it in wrong]
    time.sleep(3)
    right.send(signal.SIGSTOP)
    time.sleep(2)
    [lab.set_clock(it, 7200 if CONTROL else 7200.1) for it in wrong]
    time.sleep(6)
    right.send(signal.SIGCONT)
    [lab.set_clock(it, 0) for it in wrong]
    time.sleep(3)
    assert within(30, lambda: not bad(client("EXISTS", *keys)))
    if gone := len(keys) - client("EXISTS", *keys):
        return f"{gone} of {len(keys)} keys with an hour to live are gone"


run_in_lab(case)

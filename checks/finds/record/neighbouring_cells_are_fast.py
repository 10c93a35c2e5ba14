#!/usr/bin/env python3
"""Two of five cells restart with clocks that are two hours fast. A key with an hour to live must outlast that.

The first of them hears six fast clocks and three right ones, though nine of the cluster's fifteen are right. In the
control only that one is fast.
"""

import time

from case_rig import CONTROL
from clock_lab import run_in_lab, within


def case(lab):
    client = lab.found(15, "--threads", 1, "--placement", "hash", clocks=lambda _: 0)
    (key,) = lab.keys_of(3, 1)
    assert client("SET", key, "cart", "EX", 3600) == "OK"
    fast = lab.cell(3) + ([] if CONTROL else lab.cell(4))
    lab.kill(*fast)
    [lab.set_clock(it, 7200) for it in fast]
    [it.start() for it in fast]
    assert lab.healthy()
    time.sleep(5)
    [lab.set_clock(it, 0) for it in fast]
    if not within(15, lambda: client("GET", key) == b"cart"):
        return f"the key went early: {client('GET', key)}"


run_in_lab(case)

#!/usr/bin/env python3
"""While a cell's time is in doubt, a GET of a key without an expiry fails for another command of its pipeline.

One server is down, and ONE clock gains 1.5% for 90 s, as in bug 257. With --leap, two clocks leap instead, which is
quicker. The control has right clocks.
"""

import sys
import time

from case_rig import CONTROL
from clock_lab import bad, now, run_in_lab, within


def case(lab):
    client = lab.found(6, "--placement", "hash", clocks=lambda i: 0)
    (session, order), (_elsewhere,) = lab.keys_of(1, 2), lab.keys_of(0, 1)
    assert client("SET", session, 1, "EX", 3600) == "OK"
    _, wrong, dead = lab.cell(1)
    if "--leap" in sys.argv:
        time.sleep(3)
        [lab.set_clock(it, 0 if CONTROL else 5) for it in (wrong, dead)]
    else:
        lab.kill(dead)
        start = now()
        while now() < start + 90:
            lab.set_clock(wrong, 0 if CONTROL else (now() - start) * 0.015)
            time.sleep(0.1)
    assert within(30, lambda: client("SET", order, 0) == "OK")
    time.sleep(3)
    failed = 0
    for _ in range(3):
        assert client("GET", order) == b"0"
        print(replies := client.pipeline([("GET", order), ("TTL", session)]))
        failed += bad(replies[0])
    if failed:
        return f"{failed} of 3 reads of a key without an expiry failed"


run_in_lab(case)

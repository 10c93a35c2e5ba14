#!/usr/bin/env python3
"""Beside a dead follower, ONE clock that runs 1.5% fast drags the leader's right clock along, and keys go ever earlier.

The other follower's time of day gains 1.5 ms in every 100 ms, for a minute. The control kills no server.
"""

import time

from case_rig import CONTROL
from clock_lab import now, run_in_lab


def case(lab):
    client = lab.found(3, clocks=lambda i: 0)
    leader, drifting, dead = lab.cell(0)
    if not CONTROL:
        lab.kill(dead)
    end = time.time() + 70
    assert client("SET", "lock", "mine", "NX", "PX", 70_000) == "OK"
    time.sleep(9)
    began = now()
    while client("SET", "lock", "another's", "NX") != "OK":
        assert time.time() < end + 10
        lab.set_clock(drifting, (now() - began) * 0.015)
        time.sleep(0.05)
    early = end - time.time()
    print("the leader is still the one with the right clock:", lab.cell(0)[0] is leader)
    if early > 0.25:
        return (
            f"a lock of 70 s was taken again {early:.2f} s early, "
            f"when one clock was {(now() - began) * 0.015:.2f} s ahead"
        )


run_in_lab(case)

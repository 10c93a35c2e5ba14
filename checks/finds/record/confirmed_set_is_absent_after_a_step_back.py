#!/usr/bin/env python3
"""All clocks are 0.9 s fast, and are set right, the leader's first. A confirmed SET with a PXAT 400 ms ahead is then
absent at once. The control leaves the clocks right.
"""

import time

from case_rig import CONTROL
from clock_lab import run_in_lab


def case(lab):
    client, lost = lab.found(3, clocks=lambda i: 0), 0
    for _ in range(3):
        [lab.set_clock(it, 0 if CONTROL else 0.9) for it in lab.servers]
        time.sleep(3.4)
        for server in lab.cell(0):
            lab.set_clock(server, 0)
            time.sleep(0.15)
        end = int(time.time() * 1000) + 400
        replies = client("SET", "lock", "mine", "PXAT", end), client("GET", "lock")
        lost += replies == ("OK", None) and end - time.time() * 1000 > 50
    if lost:
        return f"{lost} of 3 confirmed keys were absent before their time"


run_in_lab(case)

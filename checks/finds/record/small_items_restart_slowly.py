#!/usr/bin/env python3
"""A server that holds small items takes about ten times the promised second a GB to restart (S4).

Three servers get 0.23 GB, as the capacity counts it, in values of 60 bytes. Each is then killed and started, with
no load. Exits with 1 if the median time until /ready passes 1 s plus 2 s a GB. `--control` stores as much in values
of 2 KB.
"""

import os
import time

from case_rig import CONTROL
from clock_lab import now, run_in_lab, within

GB, SIZE = 0.232, 2000 if CONTROL else 60


def case(lab):
    client, value, times = lab.found(3), os.urandom(SIZE), []
    for i in range(0, int(GB * 1e9 / (40 + SIZE + 16)), 2000):
        assert within(
            20, lambda i=i: client("MSET", *[w for j in range(i, i + 2000) for w in (b"item:%035d" % j, value)]) == "OK"
        )
    time.sleep(3)
    for server in lab.servers:
        lab.kill(server)
        start = now()
        server.start()
        assert within(60, lambda server=server: lab.ready(server))
        times.append(round(now() - start, 2))
        assert lab.healthy()
    print(text := f"restarts with {GB} GB took {times} s")
    return text if sorted(times)[1] > 1 + 2 * GB else None


run_in_lab(case)

#!/usr/bin/env python3
"""Every clock is right. The round trip between servers grows to 60 ms, and the cell's time is in doubt for good.

So a SET with a time to live takes five round trips, and not two. In the control the network is as slow from the start.
"""

import statistics
import subprocess
import sys
import time
from pathlib import Path

import harness.shim
from case_rig import CONTROL, spawn
from clock_lab import now, run_in_lab

DELAY = Path(harness.shim.__file__).parents[1] / "independent-audit" / "delay.py"


def slow_down():
    assert spawn(sys.executable, DELAY, 1, 0.03, stdin=subprocess.PIPE).stdout.readline() == "ready\n"
    rules = "".join(f"tcp {it} {{ 7001, 7003, 7005 }} meta mark set 1; " for it in ("sport", "dport"))
    table = f"table ip slow {{ chain out {{ type route hook output priority 0; {rules} }}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def case(lab):
    CONTROL and slow_down()
    client = lab.found(3, "--threads", 1)
    time.sleep(3)
    CONTROL or slow_down()
    time.sleep(20)

    def millis(*words):
        start = now()
        assert client(*words) == "OK"
        return (now() - start) * 1000

    plain, expiring = (statistics.median(millis("SET", "a", 1, *it) for _ in range(9)) for it in ([], ["EX", 60]))
    return expiring > 3.5 * plain, f"SET took {plain:.0f} ms, and {expiring:.0f} ms with a time to live"


run_in_lab(case)

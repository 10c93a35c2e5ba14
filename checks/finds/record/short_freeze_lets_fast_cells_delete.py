#!/usr/bin/env python3
"""Six of 15 clocks are two hours fast, and all servers run. The coordinator's servers are frozen for half a second,
with their monotonic clocks. The fast cells then delete a key with an hour to live, though nine clocks are right.

A teller's votes are renewed over 2 s. The fast ones and two renewed ones overturn its majority, but a new one needs
eight. Its count passes for complete meanwhile. With `--all` every machine is frozen. The control only pauses them.
"""

import signal
import sys
import time

from case_rig import CONTROL
from clock_lab import run_in_lab, within

FAST_SECONDS = 7200
FROZEN_SECONDS = 2 if "--all" in sys.argv else 0.5


def case(lab):
    client = lab.found(15, "--threads", 1, "--placement", "hash", clocks=lambda _: 0)
    (key,) = lab.keys_of(3, 1)
    assert client("SET", key, "cart", "EX", 3600) == "OK"
    fast = lab.cell(3) + lab.cell(4)
    lab.kill(*fast)
    [lab.set_clock(it, FAST_SECONDS) for it in fast]
    [it.start() for it in fast]
    assert lab.healthy()
    time.sleep(5)
    assert client("GET", key) is not None
    frozen = lab.servers if "--all" in sys.argv else [lab.servers[it] for it in lab.coordinators]
    for count in range(1, 5):
        [it.send(signal.SIGSTOP) for it in frozen]
        time.sleep(FROZEN_SECONDS)
        for it in frozen * (not CONTROL):
            it.shim.hide_pause(FROZEN_SECONDS)
            lab.set_clock(it, count * FROZEN_SECONDS + FAST_SECONDS * (it in fast))
        [it.send(signal.SIGCONT) for it in frozen]
        time.sleep(4.3)
        if client("GET", key) is None:
            break
    [lab.set_clock(it, count * FROZEN_SECONDS * (it in frozen and not CONTROL)) for it in fast]
    if not within(15, lambda: client("GET", key) == b"cart"):
        return f"the key went early, in freeze {count}: {client('GET', key)}"


run_in_lab(case)

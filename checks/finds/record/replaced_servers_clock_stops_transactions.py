#!/usr/bin/env python3
"""One wrong clock, on a server that has lost its seat, stops transactions on expiring keys in every cell, for good.

All clocks are an hour fast. A server is replaced, and runs on as a spare. All other clocks are set right. The spare
compares no clocks any more, but still gives its last agreement as the time by which it deletes keys. The control sets
its clock right too. With --teller the cluster has five cells, and that server hosts the coordinator. With --drift all
times of day are right, and only that server's monotonic clock is 1.9% fast: a key with a second to live is waited out.
"""

import sys
import time

import clock_lab
from case_rig import CONTROL
from clock_lab import bad, run_in_lab, within
from harness.shim import Shim

DRIFTS = "--drift" in sys.argv
SERVERS, REPLACED = (15, 6) if "--teller" in sys.argv else (6, 5)


def case(lab):
    if DRIFTS and not CONTROL:
        clock_lab.Shim = lambda path, lag, rate: Shim(path, lag, 1.019 if path.stem == str(REPLACED) else rate)
    client = lab.found(SERVERS, "--threads", 1, clocks=lambda _: 0 if DRIFTS else 3600)
    lab.start(SERVERS)
    assert within(30, lambda: not bad(client("HUDDLE.ADMIN", "REPLACE", REPLACED)), 1)
    assert within(60, lambda: all(REPLACED not in it["servers"] for it in lab.status()["cells"]), 0.5)
    assert lab.healthy()
    [lab.set_clock(it, 0) for it in lab.servers if CONTROL or it.id != REPLACED]
    time.sleep(70 if DRIFTS else 15)
    session, counter = lab.keys_of(0, 2)
    replies = []
    for _ in range(3):
        assert client("SET", session, "open", "EX", 1 if DRIFTS else 600) == "OK"
        replies.append(client.pipeline([("MULTI",), ("GET", session), ("INCR", counter), ("EXEC",)])[-1])
    return all(bad(it) or it[0] is None for it in replies), f"transactions on a live key gave {replies}"


run_in_lab(case)

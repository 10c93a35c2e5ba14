#!/usr/bin/env python3
"""After one UNKNOWN, a shared connection falls behind without bound, though its commands are for a sound cell.

Node's clients send all of a process's commands on one connection. Here it carries 50 GETs a second, and two runs a
second of a rate limiter's script, all on keys of a sound cell. One INCR to another cell has ended as UNKNOWN,
because two of its servers were killed. Nothing more is sent to that cell. The GETs that are sent from 6 s later on
should be quick. With `--no-script`, the failed INCR is sent twice a second in the script's place. In the control,
the only INCR to that cell is sent on a second connection.
"""

import queue
import statistics
import sys
import threading
import time

import rig
from case_rig import CONTROL, main

SCRIPT = "return redis.call('incr', KEYS[1])"


def case(cluster):
    shared = cluster.found(9)
    (page, limiter), (doomed,) = shared.keys_of(0, 2, 3), shared.keys_of(1, 1, 3)
    writer = rig.Client(shared.port) if CONTROL else shared
    followers = rig.roles(shared, 1)[1:]
    assert (
        shared("SET", page, "tea") == "OK" and shared("EVAL", SCRIPT, 1, limiter) == 1 and writer("INCR", doomed) == 1
    )
    cluster.stop(*followers)
    assert writer("INCR", doomed).startswith("UNKNOWN")

    other = ["INCR", doomed] if "--no-script" in sys.argv and not CONTROL else ["EVAL", SCRIPT, 1, limiter]
    sent, began, waits = queue.Queue(), time.monotonic(), []

    def receive():
        for is_judged, sent_at in iter(sent.get, None):
            if shared.read() == b"tea" and is_judged:
                waits.append(time.monotonic() - sent_at)

    threading.excepthook = lambda _: None
    threading.Thread(target=receive, daemon=True).start()
    judged = 0
    for i in range(1000):
        is_judged = i % 25 and time.monotonic() - began > 6
        judged += bool(is_judged)
        sent.put((is_judged, time.monotonic()))
        shared.send_all([["GET", page] if i % 25 else other])
        time.sleep(0.02)
    rig.within(10, lambda: len(waits) == judged)
    seen = f"{len(waits)} of {judged} GETs of a sound cell had their values 10 s after the last was sent"
    if waits:
        seen += f"; they took {statistics.median(waits):.3f} s at the median, and {max(waits):.3f} s at most"
    return len(waits) < judged or statistics.median(waits) > 0.5, seen


main(case)

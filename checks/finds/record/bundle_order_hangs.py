#!/usr/bin/env python3
"""HUDDLE.BUNDLE keeps its client waiting for 15 s if ONE server is paused, though its cell has long had another leader.

A waiting client is promised some reply within 4 s.
The control pauses nothing.
"""

import signal
import time

from case_rig import CONTROL
from clock_lab import now, run_in_lab


def case(lab):
    client = lab.found(24, "--threads", 1)
    keys, holder = lab.keys_of(5, 3), lab.cell(1)[0].id
    assert client("MSET", *[word for key in keys for word in (key, 1)]) == "OK"
    assert client("HUDDLE.BUNDLE", holder, keys[0]) == 1
    if not CONTROL:
        lab.cell(5)[0].send(signal.SIGSTOP)
    time.sleep(3)
    assert client("SET", keys[2], 2) == "OK"  # The gateway knows the new leader.
    began = now()
    reply = client("HUDDLE.BUNDLE", holder, keys[1])
    if now() - began > 5:
        return f"HUDDLE.BUNDLE was answered with {reply!r} after {now() - began:.1f} s, where 4 s are promised"


run_in_lab(case)

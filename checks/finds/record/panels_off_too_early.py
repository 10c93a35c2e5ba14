#!/usr/bin/env python3
"""After `panels off` has said OK, writes in sound cells still depend on the other panel's cells.

A server of cell 4 holds copies of keys of cells 0 to 3. `panels off` says OK, and just afterwards cells 4 to 7 go
down. 20 s later reads of those keys are answered, but every write fails. With --during, the order is given once the
cells are down. With --dead, the holder dies before the order, and the others 20 s after it. In the control all go
down 20 s after it.
"""

import sys
import time

from case_rig import CONTROL, metrics
from clock_lab import run_in_lab, within


def case(lab):
    client = lab.found(24, "--threads", 1)
    time.sleep(5)  # Until every server has heard that all eight cells have started, it holds copies without panels.
    keys = [lab.keys_of(cell, 1)[0] for cell in range(4)]
    panel = [server for cell in range(4, 8) for server in lab.cell(cell)]
    assert not {it.id for it in panel} & set(lab.last["coordinator"]["servers"])
    assert client("MSET", *[word for key in keys for word in (key, 1)]) == "OK"
    assert client("HUDDLE.BUNDLE", panel[1].id, *keys) == 4
    assert within(5, lambda: metrics(panel[1], 1)["server_bundle_copies"] == 4)
    if not CONTROL:
        lab.kill(*panel if "--during" in sys.argv else panel[1:2] if "--dead" in sys.argv else [])
    if not within(30, lambda: client("HUDDLE.ADMIN", "PANELS", "OFF") == "OK", 1):
        return print("the order was never confirmed, so nothing is promised")
    time.sleep(20 if CONTROL or "--dead" in sys.argv else 0)
    lab.kill(*panel)
    time.sleep(20)
    assert within(10, lambda: client("MGET", *keys) == [b"1"] * 4), "the sound cells don't serve"
    failed = [reply for key in keys if (reply := client("SET", key, 2)) != "OK"]
    if failed:
        return f"20 s after `panels off` said OK, {len(failed)} of 4 writes in sound cells failed: {failed}"


run_in_lab(case)

#!/usr/bin/env python3
"""Keys that expire together are seen apart, after clocks were set back and a cell was drained.

Two of three cells start with clocks that are an hour fast, and delete their keys. Once the clocks are right, an MGET of
one of those and its twin is refused. But it is answered after the key's slot has gone to the other cell that was fast.
The control drains nothing.
"""

import time

from case_rig import CONTROL
from clock_lab import bad, run_in_lab, within


def case(lab):
    client = lab.found(9, "--placement", "hash", "--threads", 1, clocks=lambda _: 0)
    (twin,), gone, (other,) = lab.keys_of(0, 1), lab.keys_of(1, 20), lab.keys_of(2, 1)
    sets = [("SET", key, 1, "EX", 600) for key in (twin, other, *gone)]
    assert not bad(client.pipeline([("MULTI",), *sets, ("EXEC",)])[-1])
    fast = lab.cell(1) + lab.cell(2)
    lab.kill(*lab.servers)
    [lab.set_clock(it, 3600) for it in fast]
    [it.start() for it in lab.servers]
    assert within(30, lambda: client("EXISTS", other, *gone) == 0)
    [lab.set_clock(it, 0) for it in fast]
    time.sleep(8)
    assert lab.healthy() and client("GET", twin) == b"1"
    assert all(bad(client("MGET", twin, key)) for key in gone)
    if not CONTROL:
        assert within(20, lambda: client("HUDDLE.ADMIN", "DRAIN", 1) == "OK")
        assert within(60, lambda: 1 not in client("HUDDLE.LOCATE", *gone), 1)
    torn = sum(client("MGET", twin, key) == [b"1", None] for key in gone)
    return torn, f"{torn} of {len(gone)} queries saw one key without its twin"


run_in_lab(case)

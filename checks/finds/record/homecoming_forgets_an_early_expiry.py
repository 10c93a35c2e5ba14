#!/usr/bin/env python3
"""Keys that expire together are seen apart after clocks were set back, if one of them had been gathered.

Two of three cells start with clocks that are an hour fast, and delete their keys. One of those had moved from the one
to the other, so it leaves a placeholder, which goes home a minute later. Once the clocks are right, an MGET of that key
and its twin is answered, where it must be refused. The control moves nothing.
"""

import time

from case_rig import CONTROL
from clock_lab import bad, run_in_lab, within


def case(lab):
    client = lab.found(9, "--threads", 1, clocks=lambda _: 0)
    (twin,), (gone,) = lab.keys_of(2, 1), lab.keys_of(0, 1)
    assert not bad(client.pipeline([("MULTI",), *[("SET", key, 1, "EX", 600) for key in (twin, gone)], ("EXEC",)])[-1])
    assert CONTROL or within(20, lambda: client("HUDDLE.MOVE", 1, gone) == 1)
    fast = lab.cell(0) + lab.cell(1)
    lab.kill(*lab.servers)
    [lab.set_clock(it, 3600) for it in fast]
    [it.start() for it in lab.servers]
    assert within(30, lambda: client("EXISTS", gone) == 0)
    assert within(90, lambda: client("HUDDLE.LOCATE", gone) == [0], 1)
    [lab.set_clock(it, 0) for it in fast]
    time.sleep(8)
    assert lab.healthy() and client("GET", twin) == b"1"
    reply = client("MGET", twin, gone)
    return reply == [b"1", None], f"an MGET of two keys with one expiry gave {reply}"


run_in_lab(case)

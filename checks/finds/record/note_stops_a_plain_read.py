#!/usr/bin/env python3
"""One cell's clocks are 0.9 s behind. An MGET of two keys without an expiry waits for them, if one was written by a
transaction that had just found a key expired. In the control that key is deleted, and doesn't expire.
"""

import time

from case_rig import CONTROL
from clock_lab import now, run_in_lab


def case(lab):
    client = lab.found(6, "--placement", "hash", clocks=lambda _: 0)
    (offer, note), (plain,) = lab.keys_of(0, 2), lab.keys_of(1, 1)
    [lab.set_clock(it, -0.9) for it in lab.cell(1)]
    time.sleep(3)
    waits = []
    for _ in range(5):
        client("SET", offer, 1, "PX", 20)
        CONTROL and client("DEL", offer)
        time.sleep(0.03)
        client.pipeline([("MULTI",), ("EXISTS", offer), ("SET", note, "lapsed"), ("EXEC",)])
        start = now()
        assert client("MGET", note, plain) == [b"lapsed", None]
        waits.append(now() - start)
        time.sleep(2)
    if min(waits) > 0.5:
        return f"every MGET waited, for at least {min(waits):.2f} s"


run_in_lab(case)

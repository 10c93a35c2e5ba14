#!/usr/bin/env python3
"""A flush of over 2 s deletes keys that were written in its second second, which docs/gateway.md says stay.

"A flush that takes over 2 s undoes no write from after its first second ... Keys that are made or overwritten
meanwhile stay." Another client makes new keys from 1.2 to 1.8 s after FLUSHDB was sent. There is no fault.
With --control, it makes them from 2.5 to 3.1 s.
"""

import time

from case_rig import CONTROL, existing, main
from rig import Client


def case(cluster):
    flusher = cluster.found(3)
    writer = Client(flusher.port)
    for count in 200_000, 400_000, 800_000, 1_600_000:
        for start in range(0, count, 10_000):
            flusher.fill([f"old{i}" for i in range(start, start + 10_000)], "v")
        flusher.send_all([("FLUSHDB",)])
        began, keys, first = time.monotonic(), [], 2.5 if CONTROL else 1.2
        time.sleep(first)
        while time.monotonic() < began + first + 0.6:
            keys += [f"new{count}:{len(keys) + i}" for i in range(20)]
            assert writer("MSET", *[word for key in keys[-20:] for word in (key, 1)]) == "OK"
        reply, took = flusher.read(), time.monotonic() - began
        if took > 3.5:
            gone = len(keys) - existing(writer, keys)
            return gone > 0, f"a flush of {took:.1f} s gave {reply}, and deleted {gone} of {len(keys)} later keys"
    raise AssertionError("no flush was slow")


main(case)

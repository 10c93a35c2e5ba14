#!/usr/bin/env python3
"""A spare takes the seat of a server whose syncs stay slow, and no write fails meanwhile.

That server is the cell's leader at first. With `--control` all three disks are slow, and no seat may move.
"""

import time
from pathlib import Path

from case_rig import CONTROL, FOLDER, run, status
from harness.shim import SLOW, Lag, Shim
from zoned_cluster import Cluster

SYNC_MICROS, SECONDS_MAX = 500_000, 100


def test():
    shims = [Shim(Path(FOLDER, f"{n}.shim"), Lag(SYNC_MICROS)) for n in range(6)]
    cluster = Cluster(3, [it.environment for it in shims])
    cluster.wait_for(*[cluster.start(n) for n in range(3, 6)])
    client, count, longest, began = cluster.client(), 0, 0.0, time.monotonic()

    def seated():
        return sorted(it["id"] for it in status(client)["servers"] if it["cell"] is not None)

    for shim in shims[: 3 if CONTROL else 1]:
        shim.set_syncs(SLOW)
    while time.monotonic() < began + SECONDS_MAX and (count % 50 or seated() == [0, 1, 2]):
        sent = time.monotonic()
        reply, count = client("INCR", "count"), count + 1
        if reply != count and not CONTROL:
            return f"write {count} got {reply}"
        longest = max(longest, time.monotonic() - sent)
        time.sleep(0.02)
    seen = f"after {time.monotonic() - began:.0f} s the seats are {seated()}; the longest write took {longest:.2f} s"
    return seated() != ([0, 1, 2] if CONTROL else [1, 2, 3]), seen


run(test)

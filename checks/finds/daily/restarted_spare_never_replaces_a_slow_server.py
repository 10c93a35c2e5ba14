#!/usr/bin/env python3
"""A spare that restarts while it copies a cell for a server with a hung disk never copies it again, nor does another.

The status says that it is copying. With `--slow` that disk takes 3 s for a sync. `--control` doesn't restart the spare.
"""

import glob
import sys
import time
from pathlib import Path

from case_rig import CONTROL, main
from harness.shim import HANG, SLOW, WORK, Lag, Shim
from rig import roles

BAD, SPARES = 2, (3, 4)


def case(cluster):
    shims = [Shim(Path(cluster.folder, f"{n}.shim"), Lag(3_000_000 if n == BAD else 100_000)) for n in range(5)]
    cluster.environment = lambda name: shims[name].environment if isinstance(name, int) else {}
    client = cluster.found(3, "--threads", 1)
    cluster.start(*SPARES)
    client.fill([f"key:{number}" for number in range(8000)], "x" * 3000)
    time.sleep(2)

    def write_until(condition, seconds):
        deadline = time.monotonic() + seconds
        while not (result := condition()) and time.monotonic() < deadline:
            assert client("SET", "key", 1) == "OK"
            time.sleep(0.05)
        return result

    shims[BAD].set_syncs(SLOW if "--slow" in sys.argv else HANG)
    # Slow syncs stand for a cell that takes some seconds to copy.
    shims[3].set_syncs(SLOW)
    assert write_until(lambda: glob.glob(f"{cluster.data(3)}/cell-0/*"), 100), "no copy began"
    if not CONTROL:
        cluster.stop(3)
        assert BAD in roles(client, 0), "the copy ended too soon"
        cluster.start(3)
    shims[3].set_syncs(WORK)
    if not write_until(lambda: BAD not in roles(client, 0), 90):
        said = [it for it in cluster.tool("status", "--gateway", client.address).stdout.splitlines() if "copying" in it]
        return f"after 90 s the cell still has {roles(client, 0)}, and the status says {said}"


main(case)

#!/usr/bin/env python3
"""No spare takes the seat of a server with a slow disk, if a few reads a second miss its idle cell's page cache.

The cache is emptied by `posix_fadvise`, as it is when the data outgrows the memory. `--control` leaves it alone.
With `--lead` no disk is slow. The leader stops cleanly and starts again, and never gets its lead back.
"""

import os
import signal
import sys
import time
from pathlib import Path

from case_rig import CONTROL, main
from harness.shim import SLOW
from rig import roles, with_shims

KEYS, VALUE, IS_LEAD = [f"key:{number}" for number in range(20_000)], b"x" * 2000, "--lead" in sys.argv


def evict(cluster):
    for path in Path(cluster.folder).glob("[012]/cell-0/**/*"):
        try:
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        except OSError:
            pass


def case(cluster):
    shims = with_shims(cluster, 500)
    client = cluster.found(3, "--threads", 1)
    cluster.start(3)
    client.fill(KEYS, VALUE)
    time.sleep(12)
    if IS_LEAD:
        assert roles(client, 0)[0] == 0
        cluster.stop(0, how=signal.SIGTERM)
        cluster.start(0)
    else:
        shims[2].set_syncs(SLOW)
    began, count = time.monotonic(), 0
    while (seconds := time.monotonic() - began) < (40 if IS_LEAD else 100):
        if not CONTROL:
            evict(cluster)
        count += 1
        assert client("MGET", *KEYS[40 * count :][:40]) == [VALUE] * 40 and client("INCR", "count") == count
        servers = roles(client, 0)
        if seconds > 3 and (servers[0] == 0 if IS_LEAD else 2 not in servers):
            return False, f"after {seconds:.0f} s the cell has {servers}, the leader first"
        time.sleep(0.3)
    return True, f"after {seconds:.0f} s the cell still has {servers}, the leader first"


main(case)

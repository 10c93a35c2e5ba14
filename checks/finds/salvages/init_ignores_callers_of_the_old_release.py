#!/usr/bin/env python3
"""`init` founds a second cluster on three empty hosts, while running members of the first call them all along.

Those members have missed the upgrade, so their calls fail at the handshake and aren't noted.
It needs release 0.6 as $HUDDLE_OLD. `--control` runs the new release from the start.
"""

import os
import time

import case_rig
import rig


def case(cluster):
    cluster.program = rig.HUDDLE if case_rig.CONTROL else os.environ["HUDDLE_OLD"]
    client = cluster.found(3)
    cluster.start(3, 4, 5)
    case_rig.ok(client, "HUDDLE.ADMIN", "ADD-CELL")
    client.wait_for_cells(2)
    client.fill([f"k{i}" for i in range(500)], "saved")
    cluster.stop("gateway-1", 0, 1, 2)
    cluster.wipe(0, 1, 2)
    cluster.program = rig.HUDDLE
    cluster.start(0, 1, 2)
    time.sleep(10)
    init = cluster.tool("init", "--seeds", cluster.seeds(range(3)), "--timeout", 15)
    return "founded cluster" in init.stdout, f"init exits with {init.returncode}: {init.stdout + init.stderr!r}"


case_rig.main(case)

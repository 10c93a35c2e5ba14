#!/usr/bin/env python3
"""`huddle recover` makes no plan while a lost machine's address belongs to a server of another cluster that is on 0.6.

It says to upgrade or stop that stranger, even if the operator names it.
It needs release 0.6 as $HUDDLE_OLD.
With `--control` the stranger runs this release, and is ignored.
"""

import os
import time

import case_rig
import rig


def case(cluster):
    cluster.found(9).fill([f"k{i}" for i in range(500)], "saved")
    cluster.stop(7, 8)
    cluster.wipe(7, 8)
    cluster.start(9)
    cluster.program = rig.HUDDLE if case_rig.CONTROL else os.environ["HUDDLE_OLD"]
    cluster.start(8, extra=["--cluster", "other"])
    cluster.program = rig.HUDDLE
    time.sleep(5)
    tool = cluster.tool("recover", "--seeds", cluster.seeds([0, 9]), "--strangers", cluster.seeds([8]))
    return "--apply" not in tool.stdout, f"it exits with {tool.returncode}: {(tool.stderr or tool.stdout)[:200]!r}"


case_rig.main(case)

#!/usr/bin/env python3
"""After an upgrade from 0.5, a member whose disk is emptied exits at its usual command, where it should catch up.

All servers have `--move-budget 60000`. On 0.5, which $HUDDLE_OLD names, the budget is ordered to be automatic, and
a spare takes a seat. After the upgrade that server's folder is emptied. The control runs this release throughout.
"""

import os
import signal
import time

import rig
from case_rig import CONTROL, main, ok
from rig import Client, within


def case(cluster):
    new = cluster.program
    cluster.program = new if CONTROL else os.environ.get("HUDDLE_OLD", f"{new}-0.5")
    cluster.options = ["--founders", 6, "--move-budget", 60000]
    cluster.start(*range(7))
    cluster.tool("init", "--seeds", cluster.seeds(range(3))).check_returncode()
    cluster.spawn(
        "first", "gateway", "--listen", "127.0.0.1:6400", "--seeds", cluster.seeds([0]), *["--cluster-id=any"] * CONTROL
    )
    time.sleep(3)
    client = Client(6400)
    client.wait_for_cells(2)
    ok(client, "HUDDLE.ADMIN", "BUDGET", "auto")
    client("HUDDLE.ADMIN", "REPLACE", 4)
    assert within(40, lambda: rig.is_ready(client, 6) and 4 not in rig.roles(client, 1))
    client.wait_for_cells(2)
    cluster.stop(*list(cluster.processes), how=signal.SIGTERM)

    cluster.program = new
    cluster.start(0, 1, 2, 3, 5, 6)
    client = cluster.gateway(range(3))
    client.wait_for_cells(2)
    cluster.stop(6)
    cluster.wipe(6)
    cluster.start(6)
    time.sleep(8)
    if (code := cluster.processes[6].poll()) is not None:
        return True, f"the server exited with {code}: {open(f'{cluster.folder}/6.log').read().splitlines()[-1]}"
    client.wait_for_cells(2)
    return False, "the server caught up"


main(case)

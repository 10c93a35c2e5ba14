#!/usr/bin/env python3
"""An upgrade waits for good for a server of another cluster, and `huddle recover` then gives the waiting servers up.

The first three machines were drained, retired, and reused for a cluster of another name, which stays on 0.6. Cell 1's
servers still name them in `--coordinators`. They run on sound disks, and tell the tool that they wait to upgrade.
With `--wait` no recovery is made. It needs release 0.6 as $HUDDLE_OLD. `--control` doesn't reuse the machines.
"""

import os
import sys
import time

import case_rig
import rig

KEYS = [f"k{i}" for i in range(3000)]


def start_newer(cluster, *servers):
    options = "--coordinators", ",".join(f"{i}={cluster.seeds([i])}" for i in (3, 4, 5)), *cluster.options
    for i in servers:
        process = cluster.new_server(i, i, cluster.data(i), cluster.address(i), cluster.seeds([i]), *options)
        cluster.launch(i, process)


def case(cluster):
    cluster.program = os.environ["HUDDLE_OLD"]
    client = cluster.found(6)
    client.fill(KEYS, "saved")
    cluster.start(*range(6, 12))
    case_rig.until("two cells are added", lambda: client("HUDDLE.ADMIN", "ADD-CELL", 2) == "OK", gap=1)
    client.wait_for_cells(4)
    case_rig.ok(client, "HUDDLE.ADMIN", "DRAIN", 0)
    client.wait_for_cells(3)
    case_rig.until("the coordinator has moved", lambda: min(client.status()["coordinator"]["servers"]) > 2)
    cluster.stop(0, 1, 2)
    time.sleep(4)
    for server in range(3):
        case_rig.ok(client, "HUDDLE.ADMIN", "RETIRE", server)
    cluster.wipe(0, 1, 2)
    if not case_rig.CONTROL:
        cluster.start(0, 1, 2, extra=["--cluster", "other"])
    time.sleep(2)

    cluster.stop("gateway-1", *range(3, 12), how=15)
    cluster.program = rig.HUDDLE
    cluster.start(3, 4, 5)
    start_newer(cluster, *range(6, 12))
    client = cluster.gateway(range(3, 12))
    if rig.within(20, lambda: client("EXISTS", *KEYS) == len(KEYS)):
        return None
    if "--wait" in sys.argv:
        with open(f"{cluster.folder}/3.log") as log:
            return f"the upgrade doesn't end: {log.readlines()[-1]}"
    plan = cluster.recover(*range(6, 12))
    print(plan.text)
    case_rig.wait_for_mend(client)
    lost = len(KEYS) - client("EXISTS", *KEYS)
    return lost, f"{lost} of {len(KEYS)} keys are absent: cells {plan.cells('lost')} are lost, whose servers all run"


case_rig.main(case)

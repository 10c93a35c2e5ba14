#!/usr/bin/env python3
"""`init` founds a second cluster on the three emptied first servers, while seven members of the real one run.

Those three were drained, so the coordinator sits elsewhere. Two of its hosts are down, and only its leader would call
them. `--control` leaves the coordinator up.
"""

import time

import case_rig


def case(cluster):
    client = cluster.found(3)
    client.fill([f"k{i}" for i in range(500)], "saved")
    cluster.start(*range(3, 12))
    case_rig.until("three cells are added", lambda: client("HUDDLE.ADMIN", "ADD-CELL", 3) == "OK", gap=1)
    client.wait_for_cells(4)
    case_rig.ok(client, "HUDDLE.ADMIN", "DRAIN", 0)
    client.wait_for_cells(3)
    case_rig.until("the coordinator has moved", lambda: min(client.status()["coordinator"]["servers"]) > 2)
    time.sleep(3)
    cluster.stop("gateway-1", 0, 1, 2, *client.status()["coordinator"]["servers"][: 0 if case_rig.CONTROL else 2])
    cluster.wipe(0, 1, 2)
    time.sleep(4)
    cluster.start(0, 1, 2)
    time.sleep(10)
    init = cluster.tool("init", "--seeds", cluster.seeds(range(3)), "--timeout", 15)
    return "founded cluster" in init.stdout, f"init exits with {init.returncode}: {init.stdout + init.stderr!r}"


case_rig.main(case)

#!/usr/bin/env python3
"""The servers of a lost cell are retired, as the guide says, "so that nothing waits for them".

A lower capacity is still refused for their sake, for good. `--control` drains the cell instead of losing it.
"""

import time

import case_rig


def case(cluster):
    client = cluster.found(9, "--capacity", "30MB")
    client.fill(range(100), "v")
    servers = client.status()["cells"][2]["servers"]
    if case_rig.CONTROL:
        case_rig.ok(client, "HUDDLE.ADMIN", "DRAIN", 2)
        client.wait_for_cells(2)
    cluster.stop(*servers)
    time.sleep(4)
    if not case_rig.CONTROL:
        assert cluster.recover().cells("lost") == [2]
        case_rig.wait_for_mend(client)
    for server in servers:
        case_rig.ok(client, "HUDDLE.ADMIN", "RETIRE", server)
    assert all(it["up"] for it in client.status()["servers"])
    reply = client("HUDDLE.ADMIN", "CAPACITY", 20_000_000)
    return reply != "OK", f"no server is down, and a lower capacity gets: {reply}"


case_rig.main(case)

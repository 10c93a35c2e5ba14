#!/usr/bin/env python3
"""While a recovery stays at "rebuild" for lack of room, keys fail, but `huddle status` exits with 0 and says `sound`.

The metrics of the shipped alerts are all 0 too. `--control` raises the capacity, so that the recovery ends.
"""

import itertools
import time
import types

import case_rig
import rig


def case(cluster):
    cluster.found(9, "--capacity", "1MB")
    client = cluster.gateway(range(3), "--http", "127.0.0.1:6480")
    client.wait_for_cells(3)
    keys = [f"{i}:{'x' * 400}" for i in range(4000)]
    client.fill(keys, "v" * 10)
    away = [key for key, owner in zip(keys, client("HUDDLE.LOCATE", *keys), strict=True) if owner == 2]
    for cell in 0, 1:  # As gathering would.
        client("HUDDLE.MOVE", cell, *away[cell::2])
    for start in itertools.count(0, 20):
        if "OK" not in client.pipeline([("SET", f"more:{i}", "v" * 1000) for i in range(start, start + 20)]):
            break
    cluster.stop(*client.status()["cells"][2]["servers"])
    time.sleep(4)
    assert cluster.recover().cells("lost") == [2]
    time.sleep(5)
    if case_rig.CONTROL:
        case_rig.ok(client, "HUDDLE.ADMIN", "CAPACITY", 10_000_000)
    time.sleep(25)
    failed = sum(isinstance(it, rig.Error) for it in client.pipeline([("GET", f"absent:{i}") for i in range(90)]))
    code, status = case_rig.tool(client, "status")[0], client.status()
    metrics = case_rig.metrics(types.SimpleNamespace(http="127.0.0.1:6480"), 10)
    print({name: value for name, value in metrics.items() if "recover" in name or "cluster_cells" in name})
    seen = f"{failed} of 90 reads fail; the status exits with {code}, and says {status['verdict']}"
    return failed and code == 0, f"{seen}; the recovery's step is {status['recovery']}"


case_rig.main(case)

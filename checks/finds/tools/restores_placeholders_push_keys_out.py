#!/usr/bin/env python3
"""One restore into a cluster that evicts pushes earlier keys out, though it should stop before that.

Its connections announce their items, but not the placeholders that come first. `--control` uses one connection.
"""

import time

import case_rig


def new_cache(cluster):
    cluster.stop(*list(cluster.processes))
    cluster.wipe(0, 1, 2)
    client = cluster.found(3, "--capacity", "20MB")
    case_rig.ok(client, "CONFIG", "SET", "maxmemory-policy", "volatile-lru")
    return client


def case(cluster):
    client, backup = cluster.found(3), f"{cluster.folder}/pages.backup"
    client.fill([f"page:{i:0200}" for i in range(30_000)], "v" * 300)
    assert case_rig.tool(client, "backup", "--to", backup)[0] == 0
    sessions = [f"session:{i}" for i in range(12_000)]
    for _ in range(8):
        client = new_cache(cluster)
        case_rig.set_all(client, sessions, "x" * 1000, "EX", 3600)
        code, output = case_rig.tool(client, "restore", "--from", backup, *["--connections", 1] * case_rig.CONTROL)
        time.sleep(2)
        if lost := len(sessions) - case_rig.existing(client, sessions):
            return f"{lost} of {len(sessions)} earlier keys are gone, and the restore exits with {code}: {output[:140]}"
    return None


case_rig.main(case)

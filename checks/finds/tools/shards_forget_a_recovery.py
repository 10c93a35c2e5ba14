#!/usr/bin/env python3
"""A restore in shards lists none as left, though a recovery has lost keys of an earlier shard.

With `--control` the cell's servers come back on their own disks.
"""

import time

import case_rig

KEYS = [f"order:{i}" for i in range(600)]


def case(cluster):
    client, backup = cluster.found(9), f"{cluster.folder}/shop.backup"
    client.fill(KEYS, "v")
    assert case_rig.tool(client, "backup", "--to", backup)[0] == 0
    case_rig.ok(client, "FLUSHALL")
    assert case_rig.tool(client, "restore", "--from", backup, "--shard=1/2")[0] == 0
    cell = (client("HUDDLE.LOCATE", "huddle:restore-in-shards")[0] + 1) % 3
    servers = client.status()["cells"][cell]["servers"]
    cluster.stop(*servers)
    time.sleep(4)
    if case_rig.CONTROL:
        cluster.start(*servers)
    else:
        assert cluster.recover().cells("lost") == [cell]
    case_rig.until("all keys are served", lambda: isinstance(client("EXISTS", *KEYS), int))
    code, output = case_rig.tool(client, "restore", "--from", backup, "--shard=2/2", "--json")
    missing = len(KEYS) - case_rig.existing(client, KEYS)
    is_done = code == 0 and '"shards_left":[]' in "".join(output.split())
    return is_done and missing, f"{missing} keys are missing; no shard is left: {is_done}"


case_rig.main(case)

#!/usr/bin/env python3
"""A shard whose keys are all there is restored again, and lists none as left, though the other shard's are missing.

With `--control` one of its own keys is missing too.
"""

import case_rig

KEYS = [f"order:{i}" for i in range(600)]


def case(cluster):
    client, backup = cluster.found(3), f"{cluster.folder}/shop.backup"
    client.fill(KEYS, "v")
    assert case_rig.tool(client, "backup", "--to", backup)[0] == 0
    case_rig.ok(client, "FLUSHALL")
    restore = "restore", "--from", backup, "--shard=1/2", "--json"
    assert case_rig.tool(client, *restore)[0] == 0
    assert client("DEL", "huddle:restore-in-shards") == 1
    if case_rig.CONTROL:
        client("DEL", next(key for key in KEYS if client("EXISTS", key)))
    code, output = case_rig.tool(client, *restore)
    missing = len(KEYS) - case_rig.existing(client, KEYS)
    is_done = code == 0 and '"shards_left":[]' in "".join(output.split())
    return is_done and missing, f"{missing} keys are missing; no shard is left: {is_done}"


case_rig.main(case)

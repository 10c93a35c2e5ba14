#!/usr/bin/env python3
"""A cell is lost after a restore's last write to it. The restore waits for the recovery, and then exits with 0.

It looks for a recovery before its last requests, which wait for the lost cell.
`--import --policy` imports instead.
With `--control` the cell's servers come back on their own disks. With `--policy` any cell will do, in most runs.
"""

import sys
import threading
import time

import case_rig
import rig
from data_tools import proxy

KEYS = [f"order:{i}" for i in range(3000)]


def case(cluster):
    client, backup = cluster.found(9), f"{cluster.folder}/shop.backup"
    if "--policy" in sys.argv:
        case_rig.ok(client, "CONFIG", "SET", "maxmemory-policy", "volatile-lru")
    if "--import" in sys.argv:
        case_rig.redis(cluster).fill(KEYS, "v")
        words = "import", "--from", "redis://127.0.0.1:7000"
    else:
        client.fill(KEYS, "v")
        assert case_rig.tool(client, "backup", "--to", backup)[0] == 0
        case_rig.ok(client, "FLUSHALL")
        words = "restore", "--from", backup
    [cell] = client("HUDDLE.LOCATE", "huddle:restore-in-shards")
    servers, is_lost = client.status()["cells"][cell]["servers"], threading.Event()

    def hold(data):
        if (
            data.endswith(b"HUDDLE.CLUSTER\r\n")
            and not is_lost.is_set()
            and case_rig.existing(client, KEYS) == len(KEYS)
        ):
            cluster.stop(*servers)
            is_lost.set()

    proxy(7001, client.port, hold)
    tool = case_rig.spawn(rig.HUDDLE, *words, "--connections", 1, "--gateway=127.0.0.1:7001")
    assert is_lost.wait(60), case_rig.ended(tool)
    time.sleep(6)
    if tool.poll() is not None:
        return False, f"it ended before the recovery: {case_rig.ended(tool)}"
    if case_rig.CONTROL:
        cluster.start(*servers)
    else:
        assert cluster.recover().cells("lost") == [cell]
    code, output = case_rig.ended(tool)
    case_rig.until("all keys are served", lambda: isinstance(client("EXISTS", *KEYS), int))
    missing = len(KEYS) - case_rig.existing(client, KEYS)
    return code == 0 and missing, f"{missing} keys are missing, and it exits with {code}: {output[-200:]}"


case_rig.main(case)

#!/usr/bin/env python3
"""A cell is lost in the middle of a restore, and the operator recovers. The restore goes on, and exits with 0.

It says that it wrote every item, but those that it had put into that cell are absent. `--import` imports instead.
With `--control` the cell's servers come back on their own disks.
"""

import signal
import sys
import time

import case_rig


def case(cluster):
    client, backup = cluster.found(9), f"{cluster.folder}/shop.backup"
    keys = [f"order:{i}" for i in range(40_000)]
    if "--import" in sys.argv:
        case_rig.redis(cluster).fill(keys, "v" * 200)
        words = "import", "--from", "redis://127.0.0.1:7000"
    else:
        client.fill(keys, "v" * 200)
        assert case_rig.tool(client, "backup", "--to", backup)[0] == 0
        case_rig.ok(client, "FLUSHALL")
        words = "restore", "--from", backup
    tool = case_rig.start_tool(client, *words, "--connections", 1)
    case_rig.until("a third is written", lambda: client("EXISTS", *keys[::100]) > 130, gap=0.005)
    tool.send_signal(signal.SIGSTOP)
    assert client("EXISTS", *keys[::100]) < 400, "it was too quick"
    servers = client.status()["cells"][0]["servers"]
    cluster.stop(*servers)
    time.sleep(4)
    if case_rig.CONTROL:
        cluster.start(*servers)
    else:
        assert cluster.recover().cells("lost") == [0]
    tool.send_signal(signal.SIGCONT)
    code, output = case_rig.ended(tool)
    case_rig.until("all keys are served", lambda: isinstance(client("EXISTS", *keys[::100]), int))
    missing = len(keys) - case_rig.existing(client, keys)
    return code == 0 and missing, f"{missing} keys are missing, and it exits with {code}: {output[-200:]}"


case_rig.main(case)

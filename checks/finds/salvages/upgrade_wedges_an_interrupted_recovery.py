#!/usr/bin/env python3
"""A recovery of 0.6 whose commit reached only one cell can't be finished, or begun anew, after the upgrade.

It needs `nft`, and release 0.6 as $HUDDLE_OLD. `--control` runs the new release from the start.
"""

import json
import os
import subprocess
import time

import case_rig
import rig


def plan(cluster, *words):
    return json.loads(cluster.tool("recover", "--seeds", cluster.seeds(range(6)), "--json", *words).stdout)


def case(cluster):
    cluster.program = first = rig.HUDDLE if case_rig.CONTROL else os.environ["HUDDLE_OLD"]
    client = cluster.found(6)
    keys = [f"k{i}" for i in range(500)]
    client.fill(keys, "saved")
    words = "recover", "--seeds", cluster.seeds(range(6)), "--apply", plan(cluster)["hash"]
    # A lock is small and a commit is large, so cell 1 is cut off between the two.
    ports = f"{rig.BASE_PORT + 6}-{rig.BASE_PORT + 11}"
    rules = f"tcp dport {ports} meta length > 400 drop;"
    subprocess.run(
        ["nft", f"table ip case {{ chain out {{ type filter hook output priority 0; {rules} }}; }}"], check=True
    )
    tool = case_rig.spawn(first, *words)
    assert any("committing" in line for line in tool.stdout)
    time.sleep(1)
    tool.kill()
    cluster.stop(*list(cluster.processes))
    subprocess.run(["nft", "delete table ip case"], check=True)

    cluster.program = rig.HUDDLE
    cluster.start(*range(6))
    client = cluster.gateway(range(6))
    time.sleep(5)
    for _ in range(3):
        print("huddle recover says:", error := plan(cluster, "--apply", plan(cluster)["hash"]).get("error"))
        if not error:
            break
    serves = rig.within(40, lambda: client("EXISTS", *keys) == len(keys))
    return not serves, "all keys are served" if serves else "cell 1 stays locked, though all servers run on sound disks"


case_rig.main(case)

#!/usr/bin/env python3
"""After a plain power cut, a cell evicts confirmed keys by a policy that had been ended. No recovery is run.

A cache is turned into a store: `maxmemory-policy noeviction` gets OK, and 4,000 keys are saved. Ten seconds later all
six servers lose power. All return with their disks, but the coordinator's three boot five seconds after the others.
The control lets the file systems write their caches out before the cut.

It needs root and loop devices. The disks are XFS with its default options, or with `--ext4`, ext4 with
`noauto_da_alloc`. With `--long-ago`, the end of the policy has been written out long before, and all that happens
shortly before the cut is that a spare starts.
"""

import subprocess
import sys
import time

from case_rig import CONTROL
from power import cut_power, run_on_disks, use_real_disks, use_xfs_disks
from rig import within

KEYS = [f"order:{number}" for number in range(4000)]


def write_caches_out(cluster):
    subprocess.run(["sync", "--file-system", *map(cluster.data, range(6))], check=True)


def case(cluster):
    use_real_disks(cluster, 6, "noauto_da_alloc") if "--ext4" in sys.argv else use_xfs_disks(cluster, 6)
    client = cluster.found(6)
    settings = "cache-databases", 0, "maxmemory-policy", "allkeys-lru", "maxmemory", 500_000
    assert client("CONFIG", "SET", *settings) == "OK"
    # Any setting or added cell in the cache's lifetime puts the policy into the synced map.
    assert client("HUDDLE.ADMIN", "CAPACITY", 5_000_000_000) == "OK"
    time.sleep(2)

    assert client("CONFIG", "SET", "maxmemory-policy", "noeviction") == "OK"
    if "--long-ago" in sys.argv:
        write_caches_out(cluster)
        cluster.data = lambda server, data=cluster.data: data(server) if server < 6 else f"{cluster.folder}/spare"
        cluster.start(6)
        time.sleep(4)
    client.fill(KEYS, "v" * 1000)
    time.sleep(10)
    assert client("DBSIZE") == len(KEYS)
    if CONTROL:
        write_caches_out(cluster)
    cut_power(cluster, *range(6))
    cluster.start(3, 4, 5)
    time.sleep(5)
    cluster.start(0, 1, 2)
    client.wait_for_cells(2)
    assert within(20, lambda: isinstance(client("EXISTS", *KEYS), int))
    if lost := len(KEYS) - client("EXISTS", *KEYS):
        policy = client("CONFIG", "GET", "maxmemory-policy")[1].decode()
        return f"{lost} of {len(KEYS)} confirmed keys are gone; all cells are healthy, and the policy is {policy}"


run_on_disks(case)

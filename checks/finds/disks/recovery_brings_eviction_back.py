#!/usr/bin/env python3
"""An eviction policy that was ended returns after a power cut and `huddle recover`, and empties a WHOLE cell.

A cache is turned into a store: `maxmemory-policy noeviction` gets OK, and 4,000 keys are saved. All six servers then
lose power, and the coordinator's three don't return, so the operator recovers. With `--one-machine` only one doesn't
return. Only the keys of the cell that the plan calls whole are judged. The control lets the file systems write their
caches out before the cut.

It needs root, loop devices and `mkfs.xfs`. The disks have the default options.
"""

import subprocess
import sys
import time

from case_rig import CONTROL, wait_for_mend
from power import cut_power, run_on_disks, use_xfs_disks
from rig import within

KEYS = [f"order:{number}" for number in range(4000)]


def write_caches_out(cluster):
    subprocess.run(["sync", "--file-system", *map(cluster.data, range(6))], check=True)


def case(cluster):
    use_xfs_disks(cluster, 6)
    client = cluster.found(6)
    settings = "cache-databases", 0, "maxmemory-policy", "allkeys-lru", "maxmemory", 500_000
    assert client("CONFIG", "SET", *settings) == "OK"
    assert client("HUDDLE.ADMIN", "CAPACITY", 5_000_000_000) == "OK"
    time.sleep(2)
    write_caches_out(cluster)  # It became a cache long ago.

    assert client("CONFIG", "SET", "maxmemory-policy", "noeviction") == "OK"
    client.fill(KEYS, "v" * 1000)
    owners = client("HUDDLE.LOCATE", *KEYS)
    time.sleep(1)
    assert client("DBSIZE") == len(KEYS)
    if CONTROL:
        write_caches_out(cluster)
    cut_power(cluster, *range(6))
    cluster.start(*[0, 1] * ("--one-machine" in sys.argv), 3, 4, 5)
    time.sleep(3)
    plan = cluster.recover()
    print(plan.text)
    kept = [key for key, owner in zip(KEYS, owners, strict=True) if owner in plan.cells("whole")]
    assert kept, "no cell is whole"
    wait_for_mend(client)
    time.sleep(3)
    assert within(20, lambda: isinstance(client("EXISTS", *kept), int))
    if lost := len(kept) - client("EXISTS", *kept):
        policy = client("CONFIG", "GET", "maxmemory-policy")[1].decode()
        return f"{lost} of the {len(kept)} confirmed keys of a whole cell are gone, and the policy is {policy}"


run_on_disks(case)

#!/usr/bin/env python3
"""A deleted user can log in and write again after a power cut and `huddle recover`.

A user is deleted. Three seconds later all six servers lose power, and the coordinator's three don't return, so the
operator recovers. With `--one-machine` the cut comes after half a second, and only one server doesn't return.
The control lets the file systems write their caches out before the cut.

It needs root, loop devices and `mkfs.xfs`. The disks have the default options.
"""

import subprocess
import sys
import time

from case_rig import CONTROL, wait_for_mend
from power import cut_power, run_on_disks, use_xfs_disks
from rig import Client, Error, within

ONE_MACHINE = "--one-machine" in sys.argv


def write_caches_out(cluster):
    time.sleep(2)
    subprocess.run(["sync", "--file-system", *map(cluster.data, range(6))], check=True)


def case(cluster):
    use_xfs_disks(cluster, 6)
    operator = cluster.found(6)
    assert operator("ACL", "SETUSER", "former", "on", ">secret", "~*", "+@all") == "OK"
    assert Client(operator.port)("AUTH", "former", "secret") == "OK"
    # Any setting or added cell in the user's lifetime puts it into the synced map.
    assert operator("HUDDLE.ADMIN", "CAPACITY", 5_000_000_000) == "OK"
    write_caches_out(cluster)

    assert operator("ACL", "DELUSER", "former") == 1
    assert isinstance(Client(operator.port)("AUTH", "former", "secret"), Error)
    time.sleep(0.5 if ONE_MACHINE else 3)
    if CONTROL:
        write_caches_out(cluster)
    cut_power(cluster, *range(6))
    cluster.start(*[0, 1] * ONE_MACHINE, 3, 4, 5)
    time.sleep(3)
    print(cluster.recover().text)
    wait_for_mend(operator)
    assert within(20, lambda: operator("SET", "k", "v") == "OK")

    former = Client(operator.port)
    if former("AUTH", "former", "secret") == "OK":
        return f"the deleted user logged in after the recovery, and its SET got {former('SET', 'k', 'v')!r}"


run_on_disks(case)

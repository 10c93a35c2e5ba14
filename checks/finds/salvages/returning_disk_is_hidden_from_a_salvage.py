#!/usr/bin/env python3
"""A server that was down during a harmless recovery hides its sound disk, so a later plan loses the whole cell.

`--control` leaves the first recovery out.
"""

import time

import case_rig
from rig import within


def recover(cluster, client):
    before = client.status()["generation"]
    cluster.recover()

    def has_ended():
        status = client.status()
        return status and status["generation"] != before and not status["recovery"] and status["coordinator"]["up"]

    assert within(90, has_ended), "the recovery didn't end"


def case(cluster):
    client = cluster.found(9)
    keys = client.keys_of(1, 1000, 3)
    client.fill(keys, "saved")
    time.sleep(2)
    cluster.stop(5)
    time.sleep(3)
    if not case_rig.CONTROL:
        recover(cluster, client)
    cluster.stop(3, 4)
    cluster.wipe(3, 4)
    # The guide: "Start every server that still has a disk, even an old or damaged one."
    cluster.start(3, 4, 5)
    time.sleep(5)
    print(cluster.tool("recover", "--seeds", cluster.seeds(range(9))).stdout)
    kept = cluster.tool("recover", "--seeds", cluster.seeds(range(9)), "--keep", "5")
    print("With --keep 5:", [it for it in (kept.stdout + kept.stderr).splitlines() if "cell 1" in it])
    recover(cluster, client)
    lost = len(keys) - case_rig.existing(client, keys)
    return lost, f"{lost} of {len(keys)} keys are gone, all of which server 5 had on a sound disk"


case_rig.main(case)

#!/usr/bin/env python3
"""A flush ends as UNKNOWN because the deciding cell's disks hang. Once they work again, it deletes what the other
cells have confirmed long after that.

`--control` sends no flush.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import case_rig
import rig
from harness.shim import HANG, WORK

STALL_SECONDS = 14


def case(cluster):
    shims = rig.with_shims(cluster)
    client = cluster.found(9)
    keys, spread = client.keys_of(1, 200, 3), [client.keys_of(cell, 201, 3)[-1] for cell in (1, 2)]
    deciding, slow = rig.roles(client, 0), rig.roles(client, 2)

    def set_syncs(servers, how):
        for server in servers:
            shims[server].set_syncs(how)

    with ThreadPoolExecutor() as pool:
        # So the first mark comes only once the deciding cell has held for a while.
        set_syncs(slow, HANG)
        flush = pool.submit(rig.Client(client.port), "PING" if case_rig.CONTROL else "FLUSHALL")
        time.sleep(0.6)
        set_syncs(deciding, HANG)
        set_syncs(slow, WORK)
        end, reply = time.monotonic() + STALL_SECONDS, flush.result()
    confirmed = []
    while time.monotonic() < end and keys:
        key = keys.pop()
        confirmed += [key] * (client("SET", key, 1) == "OK")
        time.sleep(0.1)
    set_syncs(deciding, WORK)
    client.wait_for_cells(3)
    # The other cells wait for the deciding one's word, and take writes again once they have it.
    goes_on = rig.within(20, lambda: client("MSET", spread[0], 1, spread[1], 1) == "OK")
    time.sleep(2)
    lost = len(confirmed) - case_rig.existing(client, confirmed)
    seen = f"the flush gave {reply[:12]}; {lost} of {len(confirmed)} later writes were lost; writes go on: {goes_on}"
    return lost or not goes_on, seen


case_rig.main(case)

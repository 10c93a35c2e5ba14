#!/usr/bin/env python3
"""Bug 426 with right clocks and no lost message, if the transaction itself sets the expiry on which it relies.

Cell 1's syncs take 0.2 s. `offer` (cell 0) expires at a fixed time. Just before, a buyer's transaction in cell 1 gives
`hold` that expiry, finds it alive, and writes `paid`. Another client reads `offer` until it has expired, and then
`paid` as absent. In the control, an earlier command has set the hold's expiry.
"""

import time

import case_rig
import rig
from case_rig import CONTROL
from harness.shim import SLOW

TRIES = 8


def case(cluster):
    shims = rig.with_shims(cluster, slow_ms=200)
    buyer = cluster.found(6, "--placement", "hash")
    seller, (offer,), (hold, paid) = case_rig.Client(buyer.port), buyer.keys_of(0, 1, 2), buyer.keys_of(1, 2, 2)
    [shims[it].set_syncs(SLOW) for it in rig.roles(buyer, 1)]
    in_time = missed = 0
    for attempt in range(TRIES):
        end = int(time.time() * 1000) + 2000
        assert seller("DEL", hold, paid) in (0, 1, 2) and seller("SET", offer, 1, "PXAT", end) == "OK"
        setting = [("SET", hold, 1, "PXAT", end)]
        if CONTROL:
            seller(*setting.pop())
        time.sleep(max(0, end / 1000 - time.time() - (0.1, 0.3, 0.6, 0.9)[attempt % 4]))
        commands = [("MULTI",), *setting, ("SET", paid, 1), ("EXISTS", hold), ("EXEC",)]
        buyer.send_all(commands)
        while seller("GET", offer) is not None:
            time.sleep(0.002)
        is_paid = seller("GET", paid)
        if [buyer.read() for _ in commands][-1][-1] == 1:
            in_time += 1
            missed += is_paid is None
    assert in_time, "no transaction came in time"
    return missed, f"{missed} of {in_time} payments that found the hold alive were absent after the offer had expired"


case_rig.main(case)

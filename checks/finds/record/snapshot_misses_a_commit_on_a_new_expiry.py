#!/usr/bin/env python3
"""Bug 260 with right clocks and no lost message, if the expiry was still unapplied when the buyer's entry was logged.

Cell 1's syncs take 0.2 s. One transaction gives `offer` (cell 0) and `hold` (cell 1) one time to live. Just behind
it, another client sends MULTI, EXISTS hold, SET paid 1, EXEC, and finds the hold alive. After the first is
confirmed, a snapshot shows the offer expired and nothing paid. In the control, the same expiry is set a second
earlier, and a plain write takes its place.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from case_rig import CONTROL
from clock_lab import now, run_in_lab
from harness.shim import SLOW

TRIES = 8


def multi(client, *commands):
    replies = client.pipeline([("MULTI",), *commands, ("EXEC",)])[-1]
    assert isinstance(replies, list), replies
    return replies


def case(lab):
    seller = lab.found(6, "--placement", "hash", gateways=2, clocks=lambda i: 0)
    buyer, (offer,), (hold, paid, other) = lab.client(1), lab.keys_of(0, 1), lab.keys_of(1, 3)
    [it.shim.set_syncs(SLOW) for it in lab.cell(1)]

    def offer_for(millis):
        multi(seller, ("SET", offer, 1, "PX", millis), ("SET", hold, 1, "PX", millis))

    def buy():
        time.sleep(0.08)
        return multi(buyer, ("EXISTS", hold), ("SET", paid, 1))

    missed = 0
    for _ in range(TRIES):
        seller("DEL", paid, hold)
        if CONTROL:
            start = now()
            offer_for(1150), time.sleep(max(0, start + 1 - now()))
        with ThreadPoolExecutor() as pool:
            buying = pool.submit(buy)
            seller("SET", other, 1) if CONTROL else offer_for(150)
            seen = multi(seller, ("GET", offer), ("GET", paid))
        print("snapshot:", seen, "buyer:", buying.result())
        missed += seen == [None, None] and buying.result() == [1, "OK"]
    if missed:
        return f"{missed} of {TRIES} snapshots showed the offer expired, and lacked a payment that found its twin alive"


run_in_lab(case)

#!/usr/bin/env python3
"""Bug 260 with right clocks, if the expired key has been written again, as when a lock is taken over.

Cell 1's syncs take 0.2 s. One transaction gives `offer` (cell 0) and `hold` (cell 1) one time to live. Just before that
ends, a buyer sends MULTI, EXISTS hold, SET paid 1, EXEC, and finds the hold alive. Just after it, the seller's
SET offer lapsed NX succeeds. A snapshot then shows the offer lapsed and nothing paid. No order of the three gives that.
With --note, the seller finds the offer absent and writes that into another key. The control leaves the SET out,
so that the snapshot shows the offer absent.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from case_rig import CONTROL
from clock_lab import run_in_lab
from harness.shim import SLOW

TRIES, NOTES = 6, "--note" in sys.argv and not CONTROL


def multi(client, *commands):
    replies = client.pipeline([("MULTI",), *commands, ("EXEC",)])[-1]
    assert isinstance(replies, list), replies
    return replies


def case(lab):
    seller = lab.found(6, "--placement", "hash", gateways=2, clocks=lambda i: 0)
    buyer, (offer, note), (hold, paid) = lab.client(1), lab.keys_of(0, 2), lab.keys_of(1, 2)
    [it.shim.set_syncs(SLOW) for it in lab.cell(1)]
    missed = 0
    for _ in range(TRIES):
        buyer("DEL", paid)
        multi(seller, ("SET", offer, 1, "PX", 1500), ("SET", hold, 1, "PX", 1500))
        end = seller("PEXPIRETIME", offer) / 1000
        time.sleep(max(0, end - 0.05 - time.time()))
        with ThreadPoolExecutor() as pool:
            buying = pool.submit(multi, buyer, ("EXISTS", hold), ("SET", paid, 1))
            time.sleep(max(0, end + 0.005 - time.time()))
            if NOTES:
                assert multi(seller, ("EXISTS", offer), ("SET", note, "lapsed")) == [0, "OK"]
            elif not CONTROL:
                assert seller("SET", offer, "lapsed", "NX") == "OK"
            seen = multi(seller, ("GET", note if NOTES else offer), ("GET", paid))
        print("snapshot:", seen, "buyer:", buying.result())
        missed += seen[0] != b"1" and seen[1] is None and buying.result() == [1, "OK"]
    if missed:
        return f"{missed} of {TRIES} snapshots showed the offer lapsed, and lacked a payment that found its twin alive"


run_in_lab(case)

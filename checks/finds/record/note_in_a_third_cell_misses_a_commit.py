#!/usr/bin/env python3
"""Bug 260, if a cell that is 0.15 s ahead passes an expiry on to another cell through a write.

One transaction gives `offer` (cell 1, which is ahead) and `hold` (cell 2, whose syncs take 0.2 s) one time to live.
A buyer's MULTI, EXISTS hold, SET paid finds the hold alive. The seller's MULTI, EXISTS offer, SET note lapsed finds
the offer gone. A snapshot then shows the note (cell 0), and nothing paid (cell 2). No order of the three gives
that. --control has right clocks. With --after no sync is slow, and the buyer begins only after the snapshot.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from case_rig import CONTROL
from clock_lab import run_in_lab
from harness.shim import SLOW

TRIES, AHEAD = 6, 0 if CONTROL else 0.15
AFTER = "--after" in sys.argv


def multi(client, *commands):
    replies = client.pipeline([("MULTI",), *commands, ("EXEC",)])[-1]
    assert isinstance(replies, list), replies
    return replies


def case(lab):
    seller = lab.found(9, "--placement", "hash", gateways=2, clocks=lambda i: AHEAD * (i // 3 == 1))
    buyer, (note,), (offer,), (hold, paid) = lab.client(1), lab.keys_of(0, 1), lab.keys_of(1, 1), lab.keys_of(2, 2)
    [it.shim.set_syncs(SLOW) for it in lab.cell(2) if not AFTER]
    missed = 0
    for _ in range(TRIES):
        buyer("DEL", paid, note)
        multi(seller, ("SET", offer, 1, "PX", 1500), ("SET", hold, 1, "PX", 1500))
        end = seller("PEXPIRETIME", offer) / 1000 - AHEAD
        time.sleep(max(0, end - 0.05 - time.time()))
        with ThreadPoolExecutor() as pool:
            purchase = multi, buyer, ("EXISTS", hold), ("SET", paid, 1)
            buying = None if AFTER else pool.submit(*purchase)
            time.sleep(max(0, end + 0.005 - time.time()))
            noted = multi(seller, ("EXISTS", offer), ("SET", note, "lapsed"))
            seen = multi(seller, ("GET", note), ("GET", paid))
            buying = buying or pool.submit(*purchase)
        print("seller:", noted, "snapshot:", seen, "buyer:", buying.result())
        missed += (noted, seen, buying.result()) == ([0, "OK"], [b"lapsed", None], [1, "OK"])
    if missed:
        return f"{missed} of {TRIES} snapshots showed the offer lapsed, and lacked a payment that found its twin alive"


run_in_lab(case)

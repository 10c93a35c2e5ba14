#!/usr/bin/env python3
"""A client sees `offer` expired, then `paid` absent. Yet a transaction found its twin alive, and wrote `paid`.

Clocks and the network are right. The payment's cell takes 0.2 s to sync, so all its servers have long had the entry.
The control has quick disks.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from case_rig import CONTROL
from clock_lab import now, run_in_lab
from harness.shim import SLOW, WORK


def case(lab):
    threads = ["--threads", 1] * ("--one-thread" in sys.argv)
    reader = lab.found(6, "--placement", "hash", *threads, clocks=lambda _: 0)
    buyer, (offer,), (hold, *payments), servers = lab.client(), lab.keys_of(0, 1), lab.keys_of(1, 13), lab.cell(1)
    missed = 0
    for paid in payments:
        start = now()
        reader.pipeline([("MULTI",), ("SET", offer, 1, "PX", 600), ("SET", hold, 1, "PX", 600), ("EXEC",)])
        time.sleep(max(0, start + 0.5 - now()))
        [it.shim.set_syncs(WORK if CONTROL else SLOW) for it in servers]
        buying = ThreadPoolExecutor().submit(
            buyer.pipeline, [("MULTI",), ("EXISTS", hold), ("SET", paid, 1), ("EXEC",)]
        )
        while reader("GET", offer) is not None:
            time.sleep(0.002)
        seen = reader("GET", paid)
        missed += buying.result()[-1] == [1, "OK"] and seen is None
        [it.shim.set_syncs(WORK) for it in servers]
        time.sleep(0.5)
    return missed, f"{missed} of {len(payments)} payments were missed"


run_in_lab(case)

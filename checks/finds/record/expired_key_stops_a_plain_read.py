#!/usr/bin/env python3
"""With right clocks, a read of a key without an expiry stops while its cell has no leader, if the same MGET has a
miss in another cell where a key has expired. Nobody writes either key.

One session of cell 0 expires. Then cell 1's leader is paused (killed, with --kill), and 0.15 s later a client reads the
session and a product of cell 1. With --syncs, two servers of cell 1 can't sync for a while instead, and the read fails.
In the control the session is deleted, and doesn't expire.
"""

import signal
import sys
import time

from case_rig import CONTROL
from clock_lab import now, run_in_lab
from harness.shim import HANG, WORK

SYNCS, KILL = "--syncs" in sys.argv, "--kill" in sys.argv


def case(lab):
    client = lab.found(6, "--placement", "hash", clocks=(lambda i: 0) if SYNCS else None)
    stopped = 0
    for session, product in zip(lab.keys_of(0, 3), lab.keys_of(1, 3), strict=True):
        assert lab.healthy()
        time.sleep(2)
        leader, *followers = lab.cell(1)
        client("SET", product, "tea"), client("SET", session, "cart", "PX", 200)
        CONTROL and client("DEL", session)
        time.sleep(2)
        if SYNCS:
            [it.shim.set_syncs(HANG) for it in followers]
        else:
            lab.kill(leader) if KILL else leader.send(signal.SIGSTOP)
        time.sleep(0.15)
        start, reply = now(), client("MGET", session, product)
        print(f"{now() - start:.3f} s: {reply}")
        stopped += now() - start > 0.3 or reply != [None, b"tea"]
        if SYNCS:
            [it.shim.set_syncs(WORK) for it in followers]
        else:
            leader.start() if KILL else leader.send(signal.SIGCONT)
    if stopped >= 2:
        return f"{stopped} of 3 reads stopped or failed, though no key of theirs had a write in flight"


run_in_lab(case)

#!/usr/bin/env python3
"""A client sees that an offer has expired, and then that nobody has paid. Yet a payment finds the offer alive. No fault.

One transaction gives `hold` and `offer`, in two cells, one time to live. As that ends, a buyer sends MULTI, EXISTS
hold, SET paid 1, EXEC. A reaper sends GET offer until it is nil, and then GET paid. If the buyer found the hold, its
transaction came before the expiry, so the reaper must see the payment. In the control the reaper reads `hold` in place
of its twin. With `--slow-disks` each sync takes 10 ms, and with `--redis` (a second control) Redis takes the test.
"""

import multiprocessing
import random
import sys
import time

from case_rig import CONTROL, connect, start_redis, until
from clock_lab import run_in_lab
from harness.shim import SLOW

LAG_MICROS_PLACE = 4


def reap(port, pipe):
    client = connect(port)
    while True:
        twin, paid = pipe.recv()
        while client("GET", twin) is not None:
            pass
        pipe.send(client("GET", paid) is None)


def case(lab):
    if "--redis" in sys.argv:
        start_redis(6500)
        client, hold, offer, paid = until("Redis listens", lambda: connect(6500)), "hold", "offer", "paid"
    else:
        is_slow = "--slow-disks" in sys.argv
        client = lab.found(6, clocks=(lambda _: 0) if is_slow else None)
        (offer,), (hold, paid) = lab.keys_of(0, 1), lab.keys_of(1, 2)
        until("moves are paused", lambda: client("HUDDLE.ADMIN", "PAUSE") == "OK")
        for server in lab.servers * is_slow:
            server.shim.write(LAG_MICROS_PLACE, 10_000)
            server.shim.set_syncs(SLOW)
    ours, theirs = multiprocessing.Pipe()
    multiprocessing.Process(target=reap, args=(client.port, theirs), daemon=True).start()
    in_time, missed, lead_seconds, end = 0, 0, 0.002, time.time() + 60
    while time.time() < end and (not missed or in_time < 10):
        life_millis = 100 + int(lead_seconds * 2000)
        twins = [["SET", key, 1, "PX", life_millis] for key in (hold, offer)]
        assert isinstance(client.pipeline([["MULTI"], *twins, ["DEL", paid], ["EXEC"]])[-1], list)
        expiry, other = client.pipeline([["PEXPIRETIME", hold], ["PEXPIRETIME", offer]])
        if expiry < 0 or other != expiry:
            continue
        client.pipeline([["MULTI"], ["EXISTS", hold], ["SET", paid, 1]])
        ours.send((hold if CONTROL else offer, paid))
        time.sleep(max(0, (expiry + 1) / 1000 - time.time() - random.random() * lead_seconds))
        bought = client("EXEC") == [1, "OK"]
        lacked_both = ours.recv()
        lead_seconds = min(max(lead_seconds * (0.8 if bought else 1.1), 0.002), 0.2)
        in_time += bought
        missed += bought and lacked_both
    assert in_time >= 10
    return missed, f"{in_time} transactions found the hold alive, and {missed} were missing after its expiry was seen"


run_in_lab(case)

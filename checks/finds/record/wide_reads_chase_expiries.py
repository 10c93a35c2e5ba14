#!/usr/bin/env python3
"""With no fault and right clocks, wide MGETs of a cache fail, and so do INCRs of a key without an expiry that they
read.

Syncs take 5 to 10 ms. 3,000 keys expire at random times within 8 s, and nobody writes them. Four clients read 2,000
of them and a counter, which a fifth raises. In the control the keys live a thousand times as long.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import clock_lab
from case_rig import CONTROL
from clock_lab import bad, now, run_in_lab
from harness.shim import SLOW, Lag

clock_lab.Lag = lambda _: Lag(5000, 5000)


def case(lab):
    client, keys = lab.found(9, "--placement", "hash", clocks=lambda i: 0), [f"k{i}" for i in range(3000)]
    sets = [("SET", key, 1, "PX", random.randint(500, 8000) * (1000 if CONTROL else 1)) for key in keys]
    assert set(client.pipeline(sets)) == {"OK"}
    [it.shim.set_syncs(SLOW) for it in lab.servers]
    end = now() + 6

    def failures(name):
        own, failed = lab.client(), 0
        while now() < end:
            failed += bad(own(name, *random.sample(keys, 2000 * (name == "MGET")), "counter"))
            time.sleep(0.02)
        return failed

    with ThreadPoolExecutor(5) as pool:
        writes, *reads = pool.map(failures, ["INCR"] + ["MGET"] * 4)
    if writes or any(reads):
        return f"{sum(reads)} MGETs and {writes} INCRs failed"


run_in_lab(case)

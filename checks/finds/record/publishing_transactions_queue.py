#!/usr/bin/env python3
"""With no fault, most of 400 clients' transactions get UNAVAILABLE if they publish and share a key.

Each raises one counter, sets a key of its own and publishes, on two gateways, with syncs of 10 ms. The messages must
also come in the counter's order. With --script a script raises it, and with --watch each watches its own key.
--control publishes nothing.
"""

import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from case_rig import CONTROL, FOLDER, run
from clock_lab import Lab, bad, now
from fleet import Fleet
from harness.shim import SLOW, Lag, Shim

RAISE = ("EVAL", "return redis.call('INCR', KEYS[1])", 1, "count") if "--script" in sys.argv else ("INCR", "count")


class SlowDisks(Lab):
    def start(self, n):
        shim = Shim(Path(FOLDER, f"{n}.shim"), Lag(10_000), 1)
        server = Fleet.start(self, n, environment=shim.environment)
        server.shim = shim
        return server


def case():
    lab = SlowDisks()
    subscriber, counts, errors = lab.found(3, gateways=2), {}, []
    assert subscriber("SUBSCRIBE", "news")[2] == 1
    for server in lab.cell(0):
        server.shim.set_syncs(SLOW)
    end = now() + 8

    def write(number):
        own = lab.client(number % 2)
        while now() < end:
            name = f"{number}:{now()}"
            watch = [("WATCH", number)] * ("--watch" in sys.argv)
            last = ("ECHO", name) if CONTROL else ("PUBLISH", "news", name)
            reply = own.pipeline([*watch, ("MULTI",), RAISE, ("SET", number, name), last, ("EXEC",)])[-1]
            if bad(reply):
                errors.append(reply.split()[0])
            else:
                counts[name.encode()] = reply[0]

    with ThreadPoolExecutor(401) as pool:
        heard = pool.submit(lambda: list(iter(lambda: subscriber.read()[2], b"end")))
        list(pool.map(write, range(400)))
        lab.client()("PUBLISH", "news", "end")
    in_order = CONTROL or [counts[it] for it in heard.result()] == list(range(1, len(counts) + 1))
    return errors or not in_order, f"{len(counts)} committed, {dict(Counter(errors))} failed; in order: {in_order}"


run(case)

#!/usr/bin/env python3
"""With no fault, clients that wait for each reply have their scripts refused for memory within milliseconds (G18).

200 clients each run a one-line script three times, on a string of 1 MiB of their own. G18 allows a refusal only
after 1.5 s. With --copy, which must pass too, they send COPY instead. With --control they GET the same strings, and
are only slowed.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from case_rig import CONTROL, main, ok
from rig import Client, Error

CLIENTS = 200


def case(cluster):
    first = cluster.found(3)
    for i in range(CLIENTS):
        ok(first, "SET", i, "x" * (1 << 20))
    ok(first, "SET", "taken", "x")

    def play(i):
        words = ("COPY", i, "taken") if "--copy" in sys.argv else ("EVAL", "return redis.call('STRLEN', KEYS[1])", 1, i)
        client, seen = Client(first.port), []
        for _ in range(3):
            began, reply = time.monotonic(), client(*(("GET", i) if CONTROL else words))
            seen += [(time.monotonic() - began, reply)] * isinstance(reply, Error)
        return seen

    early = sorted(it for seen in ThreadPoolExecutor(CLIENTS).map(play, range(CLIENTS)) for it in seen if it[0] < 1.4)
    return early, f"{len(early)} of {3 * CLIENTS} commands were refused in under 1.4 s; the quickest: {early[:1]}"


main(case)

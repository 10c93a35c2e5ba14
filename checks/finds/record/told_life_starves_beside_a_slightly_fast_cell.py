#!/usr/bin/env python3
"""One cell's clocks are 80 ms ahead, and transactions with a PTTL in two other cells get UNAVAILABLE.

The key has an hour to live. One client asks for its life and counts in another cell. A second does the same with a GET,
twenty times a second, and a counter of its own. `--control` leaves the clocks alone.
"""

import collections
import threading
import time

from case_rig import CONTROL
from clock_lab import bad, now, run_in_lab


def case(lab):
    client = lab.found(9, "--threads", 1, "--placement", "hash", clocks=lambda _: 0)
    (session,), counters = lab.keys_of(1, 1), lab.keys_of(2, 2)
    assert client("SET", session, 1, "EX", 3600) == "OK"
    [lab.set_clock(it, 0 if CONTROL else 0.08) for it in lab.cell(0)]
    time.sleep(6)
    end, counts, waits = now() + 12, collections.Counter(), collections.defaultdict(list)

    def ask(command, counter):
        own = lab.client()
        while (began := now()) < end:
            reply = own.pipeline([("MULTI",), (command, session), ("INCR", counter), ("EXEC",)])[-1]
            counts[command, reply.split()[0] if bad(reply) else "ok"] += 1
            waits[command].append(now() - began)
            time.sleep(0.05)

    threads = [threading.Thread(target=ask, args=it) for it in zip(("PTTL", "GET"), counters, strict=True)]
    [it.start() for it in threads]
    [it.join() for it in threads]
    return any(it != "ok" for _, it in counts), f"{dict(counts)}; a PTTL took up to {max(waits['PTTL']):.2f} s"


run_in_lab(case)

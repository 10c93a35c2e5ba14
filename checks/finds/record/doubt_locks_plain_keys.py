#!/usr/bin/env python3
"""A doubt of half a second in one cell makes commands fail on a key without an expiry, in another, sound cell.

One server is down, and ONE clock gains 1.5% for 40 s, as in bug 257. With --leap, two clocks leap instead. Twenty
clients log users in: MULTI, SET session EX 3600, INCR logins, EXEC. Others, on connections of their own, only INCR or
GET logins, which has no expiry. The control has right clocks.
"""

import collections
import sys
import threading
import time

from case_rig import CONTROL
from clock_lab import bad, now, run_in_lab


def case(lab):
    lab.found(6, "--placement", "hash", clocks=lambda i: 0)
    sessions, (logins,) = lab.keys_of(1, 20), lab.keys_of(0, 1)
    _, wrong, third = lab.cell(1)
    time.sleep(3)
    if "--leap" in sys.argv:
        [lab.set_clock(it, 0 if CONTROL else 0.6) for it in (wrong, third)]
    else:
        lab.kill(third)
        start = now()
        while now() < start + 40:
            lab.set_clock(wrong, 0 if CONTROL else (now() - start) * 0.015)
            time.sleep(0.1)
    time.sleep(3)
    end, spans, errors = now() + 15, collections.defaultdict(list), collections.Counter()

    def work(*batch):
        client = lab.client()
        while (start := now()) < end:
            name, reply = batch[-1][0], client.pipeline(batch)[-1]
            spans[name].append(now() - start)
            errors[name] += bad(reply)
            time.sleep(0.05)

    batches = [[("MULTI",), ("SET", it, 1, "EX", 3600), ("INCR", logins), ("EXEC",)] for it in sessions]
    batches += [[("INCR", logins)], [("GET", logins)]] * 3
    threads = [threading.Thread(target=work, args=it) for it in batches]
    [it.start() for it in threads], [it.join() for it in threads]
    for name, its in spans.items():
        print(f"{name}: {errors[name]} of {len(its)} failed, median {sorted(its)[len(its) // 2] * 1000:.0f} ms")
    if failed := errors["INCR"] + errors["GET"]:
        return f"{failed} commands on a key without an expiry failed"


run_in_lab(case)

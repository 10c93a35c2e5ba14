#!/usr/bin/env python3
"""With no fault, an MGET of six small keys gets UNAVAILABLE while transactions overwrite some and raise the others.

48 clients each set four shared keys of two cells, and twelve new ones of 10 KB (none with --bare). Every sixth also
raises two counters. Two clients read the shared keys and the counters. --control raises no counter.
"""

import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from case_rig import CONTROL
from clock_lab import bad, now, run_in_lab

NEW = 0 if "--bare" in sys.argv else 12


def case(lab):
    lab.found(6, "--placement", "hash", gateways=2)
    shared, counters = (
        lab.keys_of(0, count, name) + lab.keys_of(1, count, name) for count, name in [(2, "h"), (1, "c")]
    )
    end, writes, reads, waits = now() + 20, [], [], []

    def write(number):
        own = lab.client(number % 2)
        while now() < end:
            commands = [("SET", it, number) for it in shared]
            commands += [("INCR", it) for it in counters if number % 6 == 0 and not CONTROL]
            commands += [("SET", f"{number}:{now()}:{it}", "y" * 10_000, "EX", 999) for it in range(NEW)]
            reply = own.pipeline([("MULTI",), *commands, ("EXEC",)])[-1]
            writes.append(reply.split()[0] if bad(reply) else "done")

    def read(number):
        own = lab.client(number)
        while (start := now()) < end:
            reply = own("MGET", *shared, *counters)
            reads.append(reply.split()[0] if bad(reply) else "done")
            waits.append(now() - start)
            time.sleep(0.05)

    with ThreadPoolExecutor(50) as pool:
        [list(it) for it in (pool.map(write, range(48)), pool.map(read, range(2)))]
    return set(reads) != {
        "done"
    }, f"reads {dict(Counter(reads))}, at worst {max(waits):.1f} s; writes {dict(Counter(writes))}"


run_in_lab(case)

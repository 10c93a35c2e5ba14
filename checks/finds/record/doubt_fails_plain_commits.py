#!/usr/bin/env python3
"""While a cell's time is in doubt, transactions on two cells fail though their results don't depend on the time.

Two clocks of cell 0 leap a minute ahead. No key has an expiry. --control leaves the clocks right.
"""

import time

from case_rig import CONTROL
from clock_lab import bad, now, run_in_lab

FORMS = [("SET", 1, "NX", "EX", 60), ("EXPIRE", 60, "XX"), ("EXPIREAT", int(time.time()) + 86400)]


def case(lab):
    client = lab.found(6, "--placement", "hash", clocks=lambda i: 0)
    pairs = list(zip(lab.keys_of(0, len(FORMS)), lab.keys_of(1, len(FORMS)), strict=True))
    assert client("MSET", *(word for pair in pairs for key in pair for word in (key, 100))) == "OK"
    for server in [] if CONTROL else lab.cell(0)[1:]:
        lab.set_clock(server, 60)
    time.sleep(2)
    failed = []
    for (name, *words), (counter, key) in zip(FORMS, pairs, strict=True):
        start, reply = now(), client.pipeline([("MULTI",), (name, key, *words), ("INCR", counter), ("EXEC",)])[-1]
        print(f"{name}: {now() - start:.2f} s: {reply}")
        failed += [name] * bad(reply)
    return failed and f"these failed, though the cell in doubt has only their plain counter: {failed}"


run_in_lab(case)

#!/usr/bin/env python3
"""`export` to another Huddle exits with 0 though that was flushed meanwhile, and lacks keys.

`--control` exports to a Redis, where the flush fails it.
"""

import case_rig
from data_tools import export_beside_a_flush, huddle, redis

KEYS = 60_000


def case():
    source, target = huddle(6400), redis(6600) if case_rig.CONTROL else huddle(6600)
    source.many(("MSET", *(it for i in range(at, KEYS, 100) for it in (f"k{i}", "v" * 100))) for at in range(100))
    code, output = export_beside_a_flush(target, KEYS * 100 // 10)
    keys = target("DBSIZE")
    return code == 0 and keys < KEYS, f"exit {code} with {keys} of {KEYS} keys: {output}"


case_rig.run(case)

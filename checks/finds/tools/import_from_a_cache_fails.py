#!/usr/bin/env python3
"""`import` and `verify` always fail if their source is a Huddle that may evict: "INFO lacks evicted_keys".

Nothing is evicted, and no key could be. `--control` sets no policy.
"""

import case_rig
from data_tools import huddle, tool


def case():
    source, target = huddle(6600), huddle(6400)
    source.many(("SET", f"k{i}", "saved") for i in range(1000))
    if not case_rig.CONTROL:
        source("CONFIG", "SET", "maxmemory-policy", "volatile-lru")
    ends = [tool(name, "--from=redis://127.0.0.1:6600") for name in ("import", "verify")]
    return any(code for code, _ in ends), f"{target('DBSIZE')} of 1000 keys were copied: {ends}"


case_rig.run(case)

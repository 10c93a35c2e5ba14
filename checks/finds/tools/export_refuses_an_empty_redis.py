#!/usr/bin/env python3
"""`export` calls an empty Redis of 100 MB full, for one list that takes 4 MB there.

The control has the policy noeviction.
"""

from case_rig import CONTROL, run
from data_tools import huddle, redis, tool


def check():
    cluster = huddle()
    target = redis(7000, "--maxmemory", "100mb", "--maxmemory-policy", "noeviction" if CONTROL else "volatile-lru")
    for first in range(0, 800_000, 20_000):
        cluster("RPUSH", "ids", *range(first, first + 20_000))
    code, output = tool("export", "--to=redis://127.0.0.1:7000")
    print(code, output, [it for it in target("INFO", "memory").decode().split() if "peak_human" in it])
    if code:
        return f"the export failed, and Redis has {target('DBSIZE')} keys"


run(check)

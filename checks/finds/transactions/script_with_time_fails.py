#!/usr/bin/env python3
"""With `--slow`, syncs take 0.25 s, and a trivial script that reads TIME fails on a healthy cluster.

With `--control` it doesn't read TIME.
"""

import sys

from case_rig import CONTROL, main
from harness.shim import SLOW
from rig import with_shims

SCRIPT = ("" if CONTROL else "redis.call('TIME') ") + "return redis.call('INCR', KEYS[1])"


def case(cluster):
    shims = with_shims(cluster, slow_ms=250)[:3]
    client = cluster.found(3)
    client("SET", "n", 0)
    if "--slow" in sys.argv:
        for shim in shims:
            shim.set_syncs(SLOW)
    replies = [client("EVAL", SCRIPT, 1, f"new{attempt}") for attempt in range(6)]
    failed = [it for it in replies if it != 1]
    assert all(str(it).startswith(("UNAVAILABLE", "UNKNOWN")) for it in failed), replies
    return bool(failed), f"{len(failed)} of {len(replies)} scripts failed"


main(case)

#!/usr/bin/env python3
"""With no fault and no write, WATCHes of absent keys evict the real keys of a half-empty cell (E6, B15).

A client watches keys that don't exist, and then sends UNWATCH, as one does that finds nothing to do. Each key keeps a
placeholder for a minute, for which the cell evicts, though it serves no watch any more. With `--control` the keys are
read, and not watched.

With `--script` nobody sends WATCH. A script asks for one key's PTTL, counts its calls, and asks whether the absent keys
exist. The gateway watches those for it. Its control leaves the PTTL out.
"""

import sys
import time

from case_rig import CONTROL, existing, main, ok, set_all

SCRIPT = "redis.call(ARGV[1], 'session:0') redis.call('INCR', 'checks') return redis.call('EXISTS', unpack(KEYS))"


def case(cluster):
    client = cluster.found(3, "--capacity", 4_000_000)
    ok(client, "CONFIG", "SET", "maxmemory-policy", "volatile-lru")
    keys = [f"session:{i}" for i in range(2000)]
    set_all(client, keys, "x" * 1000, "EX", 3600)
    for i in range(200):
        absent = [f"order:{i}:{j}:".ljust(100, "0") for j in range(150)]
        if "--script" in sys.argv:
            first = client("EVAL", SCRIPT, len(absent), *absent, "EXISTS" if CONTROL else "PTTL")
        else:
            first, _ = client.pipeline([("MGET" if CONTROL else "WATCH", *absent), ("UNWATCH",)])
        # Each further one would wait out its deadline too.
        if str(first).startswith("UNAVAILABLE"):
            break
    time.sleep(3)
    lost, reply = len(keys) - existing(client, keys), client("SET", "new", "x" * 50_000)
    return lost > 0 or reply != "OK", f"{lost} of 2000 keys were evicted; a SET then gave {reply}"


main(case)

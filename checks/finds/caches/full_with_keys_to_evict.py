#!/usr/bin/env python3
"""A write gets FULL from a cell in which every key may be evicted.

A cache of 64 MiB is at its usual 90%. A ZADD makes a sorted set of about 8 MB. The control SETs a string of 12 MB.
`--bits` sends a transaction of six SETBITs that make one bitmap of 12 MB.
"""

import sys
import time

from case_rig import CONTROL, main, ok


def case(cluster):
    client = cluster.found(3, "--capacity", "64MiB")
    ok(client, "CONFIG", "SET", "cache-databases", 0, "maxmemory-policy", "allkeys-lru")
    client.fill([f"page:{i}" for i in range(7000)], "x" * 10_000)
    time.sleep(2)
    replies = []
    for _ in range(3):
        if CONTROL:
            reply = client("SET", "new", "x" * 12_000_000)
        elif "--bits" in sys.argv:
            reply = client.pipeline([("MULTI",), *[("SETBIT", "new", 96_000_000 + i, 1) for i in range(6)], ("EXEC",)])[
                -1
            ]
        else:
            reply = client("ZADD", "new", *[word for i in range(40_000) for word in (i, f"{i:090}")])
        replies.append(str(reply)[:20])
        time.sleep(1.5)
    return any(
        it.startswith("FULL") for it in replies
    ), f"three tries got {replies}, with {client('DBSIZE')} keys left to evict"


main(case)

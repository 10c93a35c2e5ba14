#!/usr/bin/env python3
"""`import --follow` makes a nearly full Redis with no other client evict keys, and exits with 0 without them.

`--plain` imports without `--follow`, and `--long` has long keys. With `--control` Redis is only half full.
"""

import signal
import sys
import time

import case_rig


def case(cluster):
    client, redis = cluster.found(3), case_rig.redis(cluster)
    keys = [f"page:{i}:" + "k" * (400 if "--long" in sys.argv else 0) for i in range(20_000)]
    redis.fill(keys, "x" * 500)
    time.sleep(3)
    limit = case_rig.info(redis, "used_memory") * (200 if case_rig.CONTROL else 102) // 100
    case_rig.ok(redis, "CONFIG", "SET", "maxmemory", limit, "maxmemory-policy", "allkeys-lru")
    mode = [] if "--plain" in sys.argv else ["--follow"]
    follow = case_rig.start_tool(client, "import", "--from", "redis://127.0.0.1:7000", *mode, "--json")
    time.sleep(8)
    follow.send_signal(signal.SIGINT)
    code, output = case_rig.ended(follow)
    evicted, missing = len(keys) - redis("DBSIZE"), len(keys) - case_rig.existing(client, keys)
    return missing and code == 0, f"Redis evicted {evicted} keys, Huddle lacks {missing}, exit {code}: {output[:200]}"


case_rig.main(case)

#!/usr/bin/env python3
"""An import's own pipelines make a nearly full Redis evict keys that it has yet to copy. It exits with 0.

Redis has no other client. `--export` repeats an export instead, which should stop before it causes an eviction.
With `--brim` it has almost no room, and the import must fail if keys are evicted.
With `--control` Redis is only half full.
"""

import sys
import time

import case_rig

URL = "redis://127.0.0.1:7000"


def case(cluster):
    client, redis, keys = cluster.found(3), case_rig.redis(cluster), [f"page:{i}" for i in range(5000)]
    redis.fill(keys, "x" * 10_000)
    is_export = "--export" in sys.argv
    if is_export:
        client.fill(keys, "x" * 10_000)
    time.sleep(3)
    limit = case_rig.info(redis, "used_memory") * (200 if case_rig.CONTROL else 102) // 100
    if "--brim" in sys.argv:
        limit = case_rig.info(redis, "used_memory") + 60_000
    case_rig.ok(redis, "CONFIG", "SET", "maxmemory", limit, "maxmemory-policy", "allkeys-lru")
    code, output = case_rig.tool(client, *(["export", "--to"] if is_export else ["import", "--from"]), URL)
    evicted, missing = len(keys) - redis("DBSIZE"), len(keys) - case_rig.existing(client, keys)
    seen = f"Redis evicted {evicted} keys, Huddle lacks {missing}, and it exits with {code}: {output[:200]}"
    return evicted if is_export else missing and code == 0, seen


case_rig.main(case)

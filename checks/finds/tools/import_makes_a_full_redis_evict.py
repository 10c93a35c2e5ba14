#!/usr/bin/env python3
"""An import's own pipelines make a nearly full Redis evict keys that it has yet to copy. It exits with 0.

Redis has no other client. `--export` repeats an export instead, which should stop before it causes an eviction.
With `--busy` a writer makes it evict throughout, and the import must say so.
With `--control` Redis is only half full.
"""

import subprocess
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
    case_rig.ok(redis, "CONFIG", "SET", "maxmemory", limit, "maxmemory-policy", "allkeys-lru")
    if "--busy" in sys.argv:
        writes = "-r", -1, "-i", 0.002, "RPUSH", "log", "x" * 2000
        case_rig.spawn("redis-cli", "-p", 7000, *writes, stdout=subprocess.DEVNULL)
        case_rig.until("Redis evicts", lambda: case_rig.info(redis, "evicted_keys"))
    code, output = case_rig.tool(client, *(["export", "--to"] if is_export else ["import", "--from"]), URL)
    evicted, missing = len(keys) - redis("DBSIZE"), len(keys) - case_rig.existing(client, keys)
    seen = f"Redis evicted {evicted} keys, Huddle lacks {missing}, and it exits with {code}: {output[:200]}"
    return evicted if is_export else missing and code == 0, seen


case_rig.main(case)

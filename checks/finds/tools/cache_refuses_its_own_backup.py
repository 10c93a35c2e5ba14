#!/usr/bin/env python3
"""A cluster with a policy of eviction can't take its own backup back, even after FLUSHALL.

By default the policy is volatile-lru and no key has an expiry, so nothing could be evicted. With --cache it is a
full cache under allkeys-lru. The control restores under noeviction.
"""

import sys
import time

from case_rig import CONTROL, FOLDER, run
from data_tools import huddle, tool


def check():
    cluster, is_cache = huddle(6400, 3, "--capacity=20MB"), "--cache" in sys.argv
    if is_cache:
        cluster("CONFIG", "SET", "cache-databases", 0)
    cluster("CONFIG", "SET", "maxmemory-policy", "allkeys-lru" if is_cache else "volatile-lru")
    size, keys = (200, 100_000) if is_cache else (2000, 9000)
    cluster.many((("SET", f"cart:{n}", "v" * size) for n in range(keys)), raises=not is_cache)
    time.sleep(3)
    count = cluster("DBSIZE")
    assert tool("backup", f"--to={FOLDER}/shop.backup")[0] == 0
    cluster("FLUSHALL")
    if CONTROL:
        cluster("CONFIG", "SET", "maxmemory-policy", "noeviction")
    time.sleep(5)
    for _ in range(2):
        code, output = tool("restore", f"--from={FOLDER}/shop.backup")
        time.sleep(2)
        print(f"exit code {code}, {cluster('DBSIZE')} of {count} keys: {output[:300]}")
    if code or cluster("DBSIZE") != count:
        return f"the cluster has {cluster('DBSIZE')} of the {count} keys that it held before"


run(check)

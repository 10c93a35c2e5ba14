#!/usr/bin/env python3
"""Redis evicts keys during an import, Huddle lacks them, and the import says "skipped 0 keys" and exits with 0.

By default Redis evicts while `--follow` has lost its connections, which then deletes Huddle's copies.
With `--cluster` a writer fills a Redis Cluster during a plain import, whose user has just the guide's rights.
`--control` breaks no connection, or gives that user `+info`: the import then fails, and counts them.
"""

import signal
import subprocess
import sys

import case_rig
from case_rig import CONTROL
from data_tools import caught_up, finish, follow, huddle, redis, redis_cluster, tool, until

KEYS = [f"page:{i}" for i in range(20_000)]


def limit(source, spare_bytes):
    source("CONFIG", "SET", "maxmemory", case_rig.info(source, "used_memory") + spare_bytes)


def case():
    client, is_cluster = huddle(), "--cluster" in sys.argv
    options = "--maxmemory-policy", "allkeys-lru"
    source = redis_cluster(1, 0, *options)[0] if is_cluster else redis(7000, *options)
    source.many(("SET", key, "x" * 200) for key in KEYS)
    if is_cluster:
        rights = "+@read", "+select", "+multi", "+exec", "+cluster|nodes", *["+info"] * CONTROL
        source("ACL", "SETUSER", "reader", "on", "nopass", "~*", *rights)
        limit(source, 1_000_000)
        writes = "-r", -1, "-i", 0.005, "RPUSH", "log", "x" * 2000
        case_rig.spawn("redis-cli", "-p", 7000, *writes, stdout=subprocess.DEVNULL)
        until("Redis evicts", lambda: case_rig.info(source, "evicted_keys"))
        password = f"{case_rig.FOLDER}/password"
        with open(password, "w") as file:
            file.write("any")
        before = sum(source.many(("EXISTS", key) for key in KEYS))
        code, output = tool("import", "--from=redis://reader@127.0.0.1:7000", "--from-password-file", password)
    else:
        before, follower = len(KEYS), follow()
        follower.send_signal(signal.SIGSTOP)
        if not CONTROL:
            source.many(("CLIENT", "KILL", "TYPE", kind) for kind in ("pubsub", "normal"))
        limit(source, -500_000)
        until("Redis has evicted", lambda: case_rig.info(source, "evicted_keys") > 1000)
        source("CONFIG", "SET", "maxmemory", 0)
        follower.send_signal(signal.SIGCONT)
        caught_up(follower, 1 if CONTROL else 2)
        code, output = finish(follower)
    missing = before - case_rig.existing(client, KEYS)
    return missing > 0 and code == 0, f"Huddle lacks {missing} of {before} keys, and it exits with {code}: {output!r}"


case_rig.run(case)

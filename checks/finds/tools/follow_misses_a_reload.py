#!/usr/bin/env python3
"""Redis loads an old file of some megabytes, while a client writes. `--follow` deletes the newer keys and exits with 0.

A read is answered with LOADING and ends the session before the listener, which sleeps for 20 ms, has heard of the
flush. With `--cut` the import's connections break just before the reload instead, so that it never hears of it.
`--control` sends `FLUSHALL` in place of the reload: the import stops, and Huddle keeps its keys.
"""

import signal
import subprocess
import sys
import time

import case_rig
import rig


def case(cluster):
    client = cluster.found(3)
    redis = case_rig.redis(cluster, 7000, "--enable-debug-command", "local", "--rdbcompression", "no")
    redis.fill([f"old:{i}" for i in range(1000)], "x" * 30_000)
    case_rig.ok(redis, "SAVE")
    keys = [f"order:{i}" for i in range(3000)]
    redis.fill(keys, "v")
    follow = case_rig.start_tool(client, "import", "--from", "redis://127.0.0.1:7000", "--follow", "--json")
    case_rig.until("all is copied", lambda: case_rig.existing(client, keys) == len(keys))
    case_rig.spawn("redis-cli", "-p", 7000, "-r", -1, "-i", 0.001, "INCR", "hits", stdout=subprocess.DEVNULL)
    time.sleep(3)
    cuts = [("CLIENT", "KILL", "TYPE", kind) for kind in ("pubsub", "normal")] if "--cut" in sys.argv else []
    assert redis.pipeline([*cuts, ["FLUSHALL"] if case_rig.CONTROL else ["DEBUG", "RELOAD", "NOSAVE"]])[-1] == "OK"
    rig.within(6, lambda: follow.poll() is not None)
    follow.send_signal(signal.SIGINT)
    code, output = case_rig.ended(follow)
    lost = len(keys) - case_rig.existing(client, keys)
    return lost, f"Huddle has lost {lost} of {len(keys)} keys, and the import exits with {code}: {output[:250]}"


case_rig.main(case)

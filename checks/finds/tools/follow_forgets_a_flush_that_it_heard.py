#!/usr/bin/env python3
"""Redis loads an old file with `DEBUG RELOAD NOSAVE`. `--follow` says "flushed", yet deletes the keys and exits with 0.

Only the counts of `INFO commandstats` call for a survey, and what the listener heard is dropped.
`--control` sends `FLUSHALL` instead: the import stops, and Huddle keeps its keys.
"""

import signal
import time

import case_rig
import rig


def case(cluster):
    client, redis = cluster.found(3), case_rig.redis(cluster, 7000, "--enable-debug-command", "local")
    case_rig.ok(redis, "SAVE")
    keys = [f"order:{i}" for i in range(3000)]
    redis.fill(keys, "v")
    follow = case_rig.start_tool(client, "import", "--from", "redis://127.0.0.1:7000", "--follow", "--json")
    case_rig.until("all is copied", lambda: case_rig.existing(client, keys) == len(keys))
    time.sleep(1)
    case_rig.ok(redis, *(["FLUSHALL"] if case_rig.CONTROL else ["DEBUG", "RELOAD", "NOSAVE"]))
    rig.within(6, lambda: follow.poll() is not None)
    follow.send_signal(signal.SIGINT)
    code, output = case_rig.ended(follow)
    lost = len(keys) - case_rig.existing(client, keys)
    return lost, f"Huddle has lost {lost} of {len(keys)} keys, and the import exits with {code}: {output[:250]}"


case_rig.main(case)

#!/usr/bin/env python3
"""Machines that restore their shards at once each take all the free room for their own, and evict earlier keys.

`--control` restores the same shards in one run.
"""

import os
import time

import case_rig
import rig

SHARDS = 8


def case(cluster):
    client = cluster.found(3)
    client.fill([f"item:{i}" for i in range(4000)], "x" * 10_000)
    os.mkdir(folder := f"{cluster.folder}/monday")
    shard = (
        f"{rig.HUDDLE} backup --gateway {client.address} --snapshot $HUDDLE_SNAPSHOT --shard %/{SHARDS} --to {folder}"
    )
    assert case_rig.tool(client, "backup", "--run", f"seq {SHARDS} | xargs -I % {shard}")[0] == 0
    case_rig.ok(client, "FLUSHALL")
    time.sleep(3)
    case_rig.ok(client, "CONFIG", "SET", "maxmemory-policy", "volatile-lru", "maxmemory", 20_000_000)
    sessions = [f"session:{i}" for i in range(1000)]
    case_rig.set_all(client, sessions, "s" * 10_000, "EX", 86400)
    time.sleep(3)
    assert case_rig.existing(client, sessions) == len(sessions)
    runs = [()] if case_rig.CONTROL else [("--shard", f"{i + 1}/{SHARDS}") for i in range(SHARDS)]
    for tool in [case_rig.start_tool(client, "restore", "--from", folder, *words) for words in runs]:
        print(*case_rig.ended(tool))
    time.sleep(5)
    lost = len(sessions) - case_rig.existing(client, sessions)
    return lost, f"the restore pushed {lost} of {len(sessions)} earlier keys out"


case_rig.main(case)

#!/usr/bin/env python3
"""After 20 servers that hold a copy of one key are killed, its next write waits about a second (P31).

Each is a follower in another cell, so all cells serve on. The write waits 0.2 s for the first 16, and 0.9 s for the
rest. `--control` kills only 8.
"""

import time

from bundle_cluster import Cluster, keys_by_cell
from case_rig import CONTROL, ok, run, status


def test():
    cluster = Cluster(66)
    client = cluster.client()
    key = keys_by_cell(client, "k")[0].pop()
    followers = {it["cell"]: it["id"] for it in status(client)["servers"] if it["cell"] > 1 and not it["leads"]}
    holders = list(followers.values())[: 8 if CONTROL else 20]
    ok(client, "SET", key, "old")
    for holder in holders:
        client("HUDDLE.BUNDLE", holder, key)
    time.sleep(1)
    cluster.kill(*[cluster.servers[it] for it in holders])
    began = time.monotonic()
    ok(client, "SET", key, "new")
    waited = time.monotonic() - began
    assert waited > 0.15, "the key wasn't copied"
    return waited > 0.5, f"the write waited {waited:.2f} s, where 0.5 s are promised"


run(test)

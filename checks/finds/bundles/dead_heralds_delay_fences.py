#!/usr/bin/env python3
"""While cells 1 and 5 of eight are down, a write in a sound cell often waits over 0.5 s for one silent holder (P31).

In 0.7, those two cells spread all fences. `--control` takes down cells 1 and 6 instead.
"""

import signal
import time

from bundle_cluster import Cluster, keys_by_cell
from case_rig import CONTROL, ok, run, status


def test():
    cluster = Cluster(24)
    client, down = cluster.client(), (1, 6 if CONTROL else 5)
    keys, servers = keys_by_cell(client, "k"), status(client)["servers"]
    cluster.kill(*[cluster.servers[it["id"]] for it in servers if it["cell"] in down])
    holders = [it["id"] for it in servers if it["cell"] in (3, 4, 7) and not it["leads"]]
    time.sleep(3)
    waits = []
    for turn in range(30):
        holder, key = holders[turn % len(holders)], keys[turn // len(holders) % 2 * 2].pop()
        ok(client, "SET", key, "old")
        client("HUDDLE.BUNDLE", holder, key)
        time.sleep(0.9)  # Far fewer than 16 fences in 10 s.
        cluster.servers[holder].send(signal.SIGSTOP)
        began = time.monotonic()
        client("SET", key, "new")
        waits.append(round(time.monotonic() - began, 2))
        cluster.servers[holder].send(signal.SIGCONT)
    assert sum(it > 0.15 for it in waits) >= 15, f"few keys were copied: {waits}"
    late = sum(it > 0.7 for it in waits)
    return late >= 2, f"{late} of 30 writes waited over 0.7 s, where 0.5 s are promised: {sorted(waits)}"


run(test)

#!/usr/bin/env python3
"""HUDDLE.BUNDLE keeps its client waiting for 15 s, if the owner's leader is paused for 1.5 s while it has the order.

A waiting client is promised some reply within 4 s (G7). The control pauses nothing.
"""

import signal
import threading
import time

from bundle_cluster import Cluster, keys_by_cell
from case_rig import CONTROL, ok, run, status, until


def test():
    cluster = Cluster(24)
    client, done, waits = cluster.client(), threading.Event(), []
    keys = keys_by_cell(client, "k")[5][:8]

    def order(key):
        own = cluster.client()
        ok(own, "SET", key, 1)
        while not done.wait(0.002):
            began = time.monotonic()
            reply = own("HUDDLE.BUNDLE", len(waits) % 15, key)
            waits.append((time.monotonic() - began, str(reply)))

    threads = [threading.Thread(target=order, args=[key]) for key in keys]
    for thread in threads:
        thread.start()
    for _ in range(12):
        time.sleep(2)
        leaders = until("a leader", lambda: [it for it in status(client)["servers"] if it["cell"] == 5 and it["leads"]])
        if not CONTROL:
            cluster.servers[leaders[0]["id"]].send(signal.SIGSTOP)
        time.sleep(1.5)
        cluster.servers[leaders[0]["id"]].send(signal.SIGCONT)
    done.set()
    for thread in threads:
        thread.join()
    late = sum(it[0] > 8 for it in waits)
    return late, f"{late} of {len(waits)} orders took over 8 s; the longest took %.1f s and got %s" % max(waits)


run(test)

#!/usr/bin/env python3
"""After `panels off` has said OK, a write in a sound cell still depends on other cells (O21).

A server that holds a copy dies. The operator turns panels off, and waits 10 s. Only then do cells 4 to 7 go down,
and a key of cell 0 is written. `--control` lets the holder die after `panels off` instead of before it.
"""

import time

from bundle_cluster import Cluster, keys_by_cell
from case_rig import CONTROL, run, status, until


def test():
    cluster = Cluster(24)
    client = cluster.client()
    key, uncopied = keys_by_cell(client, "k")[0][:2]
    panel = [server for cell in status(client)["cells"] if cell["id"] >= 4 for server in cell["servers"]]
    holder = panel[-1]
    assert client("SET", key, "old") == "OK"
    copies = lambda: status(client)["servers"][holder]["bundles"]["copies"]  # noqa: E731
    until(
        "it is copied", lambda: client("HUDDLE.BUNDLE", holder, key) == 1 and not time.sleep(1.5) and copies(), 90, 0.05
    )
    if not CONTROL:
        cluster.kill(cluster.servers[holder])
    assert client("HUDDLE.ADMIN", "PANELS", "off") == "OK"
    time.sleep(10)
    assert not status(client)["panels"]
    for server in panel:
        cluster.kill(cluster.servers[server])
    until("a key without copies is written", lambda: client("SET", uncopied, "new") == "OK", 20, 0.05)
    began, replies = time.time(), []
    while time.time() - began < 15 and "OK" not in replies:
        replies.append(client("SET", key, "new"))
        time.sleep(0.5)
    return (
        replies[0] != "OK",
        f"with panels off, {len(replies) - replies.count('OK')} of {len(replies)} writes "
        f"to cell 0 failed in {time.time() - began:.0f} s; the first got {replies[0]}",
    )


run(test)

#!/usr/bin/env python3
"""A backup that begins as a cell is added holds half of a transaction, and exits with 0.

There are two cells. The link from the backup's gateway to one of them is half a second slow for about a second, so
that cell cuts later than the other. Meanwhile `admin add-cell` forms a third. A client of another gateway runs one
MSET on a key of the late cell, and on a new key whose home has just become the third cell. The backup is then restored
into an empty cluster, which must have both keys or neither.

About one try in five meets the cells' timers, so there are up to twenty.
With --control the cell is added three seconds before the backup, and all else is the same.
"""

import os
import random
import time

from backup_cluster import Cluster, slow_link
from case_rig import CONTROL, FOLDER, run, until

DELAY = 0.5


def check():
    cluster, empty = Cluster(6, spares=3), Cluster(3, base=8000)
    client, slow = cluster.client(), set()
    slow_link(cluster.port(1), [cluster.base + 2 * n + 1 for n in range(6)], lambda port: DELAY * (port in slow))
    cluster.start_gateway(1)
    cluster.wait_healthy()
    seats = {it["id"]: it["servers"] for it in cluster.status()["cells"]}

    def homes(keys):
        return [it[0] for it in client.many(("HUDDLE.LOCATE", key) for key in keys)]

    late, raced, deadline = 0, 0, time.monotonic() + 140
    for attempt in range(20):
        new, path = 2 + attempt, f"{FOLDER}/{attempt}.backup"
        keys = [f"key{attempt}.{n}" for n in range(60)]
        before = homes(keys)
        if CONTROL:
            assert cluster.tool("admin", "add-cell")[0] == 0
            time.sleep(3)
        time.sleep(random.random())
        assert cluster.tool("backup", f"--to={FOLDER}/earlier{attempt}", gateway=1)[0] == 0
        slow.update(cluster.base + 2 * n + 1 for n in seats[late])
        backup = cluster.begin("backup", f"--to={path}", f"--gateway=127.0.0.1:{cluster.port(1)}")
        while backup.poll() is None and not (os.path.exists(path + ".partial") and os.path.getsize(path + ".partial")):
            time.sleep(0.005)
        time.sleep(1.5 * DELAY if CONTROL else 0.25)
        if not CONTROL:
            assert cluster.tool("admin", "add-cell")[0] == 0
        while new not in (after := homes(keys)):
            assert time.monotonic() < deadline + 20, "the new cell got no slots"
            time.sleep(0.003)
        pair = keys[after.index(new)], keys[after.index(late)]
        client("MSET", pair[0], "paid", pair[1], "paid")
        raced += backup.poll() is None
        slow.clear()
        late = 1 - before[after.index(new)]
        if backup.wait(70) == 0:
            code, said = empty.tool("restore", f"--from={path}")
            assert code == 0, said
            restored = empty.client()("MGET", *pair)
            print(f"try {attempt + 1}: restored {restored}")
            if restored[0] != restored[1]:
                return (
                    f"one MSET wrote {pair}; the backup exited with 0, "
                    f"and restores them as {restored} (try {attempt + 1})"
                )
        if time.monotonic() > deadline:
            break
        until("the drain begins", lambda new=new: cluster.tool("admin", "drain", new)[0] == 0)
        until("the drain ends", lambda: len(cluster.status()["cells"]) == 2)
    print(f"{raced} transactions ran during a backup")


run(check)

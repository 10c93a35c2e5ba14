#!/usr/bin/env python3
"""While a backup runs, one pipeline of small writes to large collections stops their cell for seconds. No fault.

One cell has 80 lists of a million short elements. A client appends one element to each, which takes milliseconds.
It does so again while `huddle backup` runs. Two other clients use small keys of their own throughout.
docs/backup.md: "Writes wait less than a second for it, and reads go on". With --control no backup runs.
"""

import os
import threading
import time

from backup_cluster import Cluster
from case_rig import CONTROL, FOLDER, Refused, run, until

LISTS = 80


def check():
    cluster = Cluster(3)
    client = cluster.client()
    for _ in range(20):
        client("RPUSH", "list0", *[b"%014d" % n for n in range(50_000)])
    for n in range(1, LISTS):
        until("a list is copied", lambda n=n: client("COPY", "list0", f"list{n}", "REPLACE"))
    time.sleep(5)
    slowest, errors = {}, []

    def timed(name, client, commands):
        began = time.monotonic()
        replies = client.many(commands, raises=False)
        slowest[name] = max(slowest.get(name, 0), round(time.monotonic() - began, 2))
        errors.extend(f"{name}: {str(it).split()[0]}" for it in replies if isinstance(it, Refused))

    def bystander(*command):
        client = cluster.client()
        while is_running:
            timed(f"another client's {command[0]}", client, [command])
            time.sleep(0.01)

    appends = [("RPUSH", f"list{n}", "x") for n in range(LISTS)]
    timed("the pipeline", client, appends)
    usual = slowest.pop("the pipeline")
    assert usual < 0.5 and not errors, "the machine is too slow even without a backup"
    if not CONTROL:
        backup = cluster.begin("backup", f"--to={FOLDER}/b", "--connections=2", f"--gateway=127.0.0.1:{cluster.port()}")
        until("the backup has a page", lambda: os.path.getsize(f"{FOLDER}/b.partial") > 1000)
    is_running = True
    threads = [threading.Thread(target=bystander, args=it) for it in [("INCR", "counter"), ("GET", "other")]]
    for thread in threads:
        thread.start()
    timed("the pipeline", client, appends)
    time.sleep(6)
    is_running = False
    for thread in threads:
        thread.join()
    if not CONTROL:
        print("the backup:", backup.wait(100), backup.output())
    seen = f"the pipeline usually takes {usual} s; now the longest waits were {slowest}"
    print(seen)
    if errors or max(slowest.values()) > 1.5:
        return f"{seen}, and the errors were { {it: errors.count(it) for it in set(errors)} }"


run(check)

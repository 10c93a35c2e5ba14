#!/usr/bin/env python3
"""The guide's way back to a kept disk.

    restoring.py [CASE...]        HUDDLE names the program
"""

import os, shutil, sys, time

sys.dont_write_bytecode = True
from known import passes, read, require, saves, within


def kept_disk_is_put_back(cluster):
    """operating.md, "A disk that is kept". Two old disks have given the last sound one's seat away."""
    client = cluster.found(6, spares=[6])
    [key] = client.keys_of(1, 1, cells=2)
    assert saves(client, key, "old")
    cluster.stop(5), time.sleep(10), cluster.back_up(3), cluster.back_up(4), cluster.start(5)
    time.sleep(5)
    assert saves(client, key, "new")
    time.sleep(1), cluster.stop(*range(7)), cluster.restore(3), cluster.restore(4)
    for witness in (0, 1, 2, 6): os.remove(f"{cluster.data(witness)}/milestones")
    cluster.start(0, 1, 2, 3, 4, 6)
    assert saves(client, key, "forked", seconds=40)
    assert within(30, lambda: client("HUDDLE.ADMIN", "REPLACE", 5) == "OK")
    time.sleep(8), cluster.start(5)
    assert within(40, lambda: "it keeps its disk" in open(f"{cluster.folder}/5.log").read())
    put_kept_disk_back(cluster, client, key)


def put_kept_disk_back(cluster, client, key):
    cluster.stop(3, 4, 5, 6)
    for holder in (3, 4, 6): shutil.move(f"{cluster.data(holder)}/cell-1", cluster.data(f"aside-{holder}"))
    shutil.move(f"{cluster.data(5)}/cell-1", f"{cluster.data(6)}/cell-1")
    cluster.start(6, extra=["--trust-own-disk"]), cluster.start(3, 4, 5)
    found = read(client, key, seconds=60)
    require(found == b"new", f"the kept disk is back, and GET gave {found}")
    require(saves(client, key, "later", seconds=30), "the kept disk is back, and nothing is saved")


CASES = [kept_disk_is_put_back]

if __name__ == "__main__":
    by_name = {case.__name__: case for case in CASES}
    sys.exit(not all([passes(by_name[name]) for name in sys.argv[1:] or by_name]))

"""Two restored backups beside a third server that is away."""

import time

from known import Cluster  # noqa: F401 (run.py gives it to the cases)
from known import read, require, saves


def two_old_disks_wait_for_the_third(cluster):
    """promises.md, "Both survivors restart". Two backups say that the third is excluded, and no other server knows better."""
    client = cluster.found(6, spares=[6])
    [key] = client.keys_of(1, 1, cells=2)
    assert saves(client, key, "old")
    cluster.stop(5), time.sleep(10), cluster.back_up(3), cluster.back_up(4), cluster.start(5)
    time.sleep(5)
    assert saves(client, key, "new")
    time.sleep(1), cluster.stop(*range(7)), cluster.restore(3), cluster.restore(4)
    cluster.start(0, 1, 2, 3, 4, 6)
    require(not saves(client, key, "forked", seconds=40), "two old disks saved a write")
    require(client("HUDDLE.ADMIN", "REPLACE", 5) != "OK", "two old disks gave the third's seat away")
    cluster.start(5)
    found = read(client, key, seconds=60)
    require(found == b"new", f"the third is back, and GET gave {found}")
    require(saves(client, key, "later", seconds=30), "the third is back, and nothing is saved")


CASES = [two_old_disks_wait_for_the_third]

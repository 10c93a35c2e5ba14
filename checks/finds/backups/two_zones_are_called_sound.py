#!/usr/bin/env python3
"""`huddle status` exits with 0, though the loss of one domain stops a cell and the coordinator. U6 promises 3 for
that.

A cell is in three zones. The server of one dies, a spare of another replaces it, and the dead one is retired, as
the guide says. --control: it isn't retired.
"""

import time

from backup_cluster import Cluster
from case_rig import CONTROL, run, until


class Zoned(Cluster):
    def start(self, n):
        super().start(n, f"--domain=zone-{n % 3}")


def check():
    cluster = Zoned(3, spares=1)
    cluster.kill(cluster.servers[2])
    until("it is replaced", lambda: cluster.tool("admin", "replace", 2)[0] == 0)
    cluster.wait_healthy()
    assert cluster.tool("status")[0] == 3
    until("it is retired", lambda: CONTROL or cluster.tool("admin", "retire", 2)[0] == 0)
    time.sleep(2)
    code, _ = cluster.tool("status")
    cluster.kill(cluster.servers[0], cluster.servers[3])
    until("the loss of zone 0 stops the cell", lambda: cluster.tool("status")[0] == 4)
    if code != 3:
        return f"the status exited with {code}, and then the loss of one zone stopped the cell"


run(check)

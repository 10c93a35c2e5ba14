#!/usr/bin/env python3
"""A transaction waits well over a second for a backup, if one cell hears of the cut late.

There are two cells and two gateways. Only the backup uses the second gateway, whose link to one cell is 0.7 s slow.
A client of the first gateway, whose links are sound, repeats an MSET on both cells. It waits out one cell's pause,
and then the other's. docs/backup.md: "Writes wait less than a second for it".
With --control the link is as slow, but no backup runs.
"""

import time

from backup_cluster import Cluster, slow_link
from case_rig import CONTROL, FOLDER, run


def check():
    cluster, slow = Cluster(6), set()
    slow_link(cluster.port(1), [cluster.base + 2 * n + 1 for n in range(6)], lambda port: 0.7 * (port in slow))
    cluster.start_gateway(1)
    cluster.wait_healthy()
    client, waits = cluster.client(), []
    for cell in cluster.status()["cells"]:
        slow.clear()
        assert cluster.tool("backup", f"--to={FOLDER}/b", gateway=1)[0] == 0
        slow.update(cluster.base + 2 * n + 1 for n in cell["servers"])
        if not CONTROL:
            backup = cluster.begin("backup", f"--to={FOLDER}/b", f"--gateway=127.0.0.1:{cluster.port(1)}")
        end, longest = time.monotonic() + 6, 0
        while (began := time.monotonic()) < end:
            client("MSET", *[word for n in range(20) for word in (f"key{n}", "value")])
            longest = max(longest, time.monotonic() - began)
        waits.append(round(longest, 2))
        slow.clear()
        if not CONTROL:
            backup.wait(70)
    print(f"the longest waits: {waits}")
    if max(waits) > 1.1:
        return f"an MSET through a sound gateway waited {max(waits)} s for a backup"


run(check)

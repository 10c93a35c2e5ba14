#!/usr/bin/env python3
"""After a power cut, two cells of twenty don't return, which is a tenth. The sound cell before them never serves.

With `--control` the two dead cells aren't neighbours.
"""

from case_rig import CONTROL, connect, ok, run, until
from fleet import Fleet
from rig import within

SERVERS, KEYS = 60, [f"key:{number}" for number in range(500)]
DEAD = (10, 15) if CONTROL else (10, 11)


def test():
    cluster = Fleet()
    cluster.start_founders(SERVERS, "--threads=1", init_options=["--seeds", cluster.peer(0), "--timeout=120"])
    gateway = cluster.start_gateway(0, "--threads=1", seeds=3)
    until("all are ready", lambda: all(map(cluster.ready, [*cluster.servers, gateway])), 120, 1)
    client = connect(cluster.port())
    ok(client, "MSET", *(word for key in KEYS for word in (key, key)))
    samples = {cell: key for key, cell in zip(KEYS, client("HUDDLE.LOCATE", *KEYS), strict=True) if cell not in DEAD}
    cluster.kill(*cluster.servers, gateway)
    [cluster.start(n) for n in range(SERVERS) if n // 3 not in DEAD]
    cluster.start_gateway(0, "--threads=1", seeds=3)
    client = until(
        "a cell serves", lambda: (it := connect(cluster.port()))("GET", samples[0]) == samples[0].encode() and it
    )

    def failing():
        return sorted(cell for cell, key in samples.items() if client("GET", key) != key.encode())

    return not within(40, lambda: not failing()) and f"the sound cells {failing()} still fail after 40 s"


run(test)

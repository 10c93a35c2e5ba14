#!/usr/bin/env python3
"""After a power cut that takes the gateway too, two servers of one cell of ten stay down. No other cell takes writes.

Each server had a bundle of other cells' keys. `--control` has none.
"""

import time

from case_rig import CONTROL, ok, run
from rig import within
from zoned_cluster import Cluster

SERVERS, DOWN = 30, (28, 29)
KEYS = [f"key:{number}" for number in range(600)]


def test():
    cluster = Cluster(SERVERS)
    client = cluster.client()
    ok(client, "MSET", *(word for key in KEYS for word in (key, 1)))
    owners = dict(zip(KEYS, client("HUDDLE.LOCATE", *KEYS), strict=True))
    time.sleep(2)
    for server in () if CONTROL else range(SERVERS):
        guests = [key for key in KEYS[server::SERVERS] if owners[key] != server // 3]
        assert client("HUDDLE.BUNDLE", server, *guests) == len(guests)
    time.sleep(1)
    cluster.kill(*cluster.gateways, *cluster.servers)
    started = [cluster.start(n) for n in range(SERVERS) if n not in DOWN]
    cluster.wait_for(*started[:27], cluster.start_gateway(0, "--threads=1", seeds=3))
    client = cluster.client()
    samples = {cell: key for key, cell in owners.items() if cell != 9}
    assert within(20, lambda: client("MGET", *samples.values()) == [b"1"] * 9), "the sound cells can't be read"

    def failing():
        return sorted(cell for cell, key in samples.items() if client("SET", key, 2) != "OK")

    return not within(20, lambda: not failing()) and f"the sound cells {failing()} take no writes"


run(test)

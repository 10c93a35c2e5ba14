#!/usr/bin/env python3
"""After a power cut, one cell of ten gets only one server back. The other nine serve."""

from case_rig import ok, run
from rig import within
from zoned_cluster import Cluster

KEYS, DOWN = [f"key:{number}" for number in range(200)], (28, 29)


def test():
    cluster = Cluster(30)
    client = cluster.client()
    ok(client, "MSET", *(word for key in KEYS for word in (key, key)))
    others = [key for key, cell in zip(KEYS, client("HUDDLE.LOCATE", *KEYS), strict=True) if cell != 9]
    cluster.kill(*cluster.servers, *cluster.gateways)
    started = [cluster.start(n) for n in range(30) if n not in DOWN]
    if not within(60, lambda: all(map(cluster.ready, started[:27]))):
        return "the other cells don't serve"
    cluster.wait_for(cluster.start_gateway(0, "--threads=1", seeds=3))
    client = cluster.client()
    ok(client, "SET", others[0], others[0])
    return client("MGET", *others) != [key.encode() for key in others] and "the other cells' keys aren't right"


run(test)

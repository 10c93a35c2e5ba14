#!/usr/bin/env python3
"""What is left of bug 324: after a conflict, a script fails for a dead cell's key that it never uses (P29, G16).

Four clients count on a key of a sound cell, and then read `override or fallback`. The control has one client.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import rig
from case_rig import CONTROL, main, ok

SCRIPT = "redis.call('INCR', ARGV[1]) return redis.call('GET', ARGV[2]) or redis.call('GET', ARGV[3])"


def case(cluster):
    client = cluster.found(6)
    counter, override, fallback = client.keys_of(0, 2, 2) + client.keys_of(1, 1, 2)
    ok(client, "SET", override, "v")
    ports = [client.port] if CONTROL else [client.port, cluster.gateway(range(6)).port] * 2
    cluster.stop(*rig.roles(client, 1)[:2])
    time.sleep(4)

    def call(port):
        own = rig.Client(port)
        return [own("EVAL", SCRIPT, 1, counter, counter, override, fallback) for _ in range(15)]

    replies = [it for some in ThreadPoolExecutor(4).map(call, ports) for it in some]
    failed = [it for it in replies if it != b"v"]
    return any(fallback in it.split() for it in failed), f"{len(failed)} of {len(replies)} failed: {set(failed)}"


main(case)

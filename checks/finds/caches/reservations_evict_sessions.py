#!/usr/bin/env python3
"""Transactions that add nothing, and that each fit alone, evict sessions when they run at once. No fault.

Two cells of 10 MB are 86% full. Each of 16 clients keeps replacing its 600 KB by as much under other names.
In the control they take turns.
"""

from concurrent.futures import ThreadPoolExecutor

from case_rig import CONTROL, existing, main, ok, set_all
from rig import Client

VALUE, CLIENTS = "x" * 10_000, 16


def case(cluster):
    client = cluster.found(6, "--capacity", 10_000_000)
    ok(client, "CONFIG", "SET", "maxmemory-policy", "volatile-lru")
    keys = [f"s:{i}" for i in range(7300)]
    set_all(client, keys, "x" * 1000, "EX", 86400)
    client.fill([f"{owner}:0:{i}" for owner in range(CLIENTS) for i in range(60)], VALUE)
    assert existing(client, keys) == len(keys)

    def replace(owner):
        own, done = Client(client.port), 0
        for _ in range(12):
            old, new = ([f"{owner}:{version % 2}:{i}" for i in range(60)] for version in (done, done + 1))
            pairs = [word for key in new for word in (key, VALUE)]
            reply = own.pipeline([("MULTI",), ("DEL", *old), ("MSET", *pairs), ("EXEC",)])[-1]
            done += isinstance(reply, list)
        return done

    with ThreadPoolExecutor(1 if CONTROL else CLIENTS) as pool:
        done = sum(pool.map(replace, range(CLIENTS)))
    lost = len(keys) - existing(client, keys)
    return lost, f"{done} of {12 * CLIENTS} transactions committed, and {lost} of {len(keys)} sessions were gone"


main(case)

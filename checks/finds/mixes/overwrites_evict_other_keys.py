#!/usr/bin/env python3
"""Clients that only overwrite the same keys make a half-empty cache evict its other keys. No fault.

Each of two cells holds 2,000 values of 2 KB, and `maxmemory` is twice that. 16 clients, which wait for their replies,
repeat one MSET of 400 of each cell's keys, with values of the same size. So the data never grows.
With `--full` nothing may be evicted, and the capacity is twice the data. No write may then get FULL. That form must
pass too. In the control each MSET is sent as two, one for each cell."""

import multiprocessing
import sys
import time

from case_rig import CONTROL, main
from rig import Client

FULL, CLIENTS, KEYS, HOT, VALUE = "--full" in sys.argv, 16, 2000, 400, "v" * 2000
CELL_BYTES = 2 * KEYS * (len(VALUE) + 26)


def overwrite(port, groups, end, results):
    client, confirmed, full = Client(port), 0, 0
    while time.time() < end:
        for keys in groups:
            reply = client("MSET", *[word for key in keys for word in (key, VALUE)])
            confirmed, full = confirmed + (reply == "OK"), full + reply.startswith("FULL")
    results.put((confirmed, full))


def case(cluster):
    client = cluster.found(6, *(["--capacity", CELL_BYTES] if FULL else []))
    ports = client.port, cluster.gateway(range(6)).port
    first, second = client.keys_of(0, KEYS + 1, 2), client.keys_of(1, KEYS, 2)
    spare = first.pop()
    if not FULL:
        assert client("CONFIG", "SET", "maxmemory", 2 * CELL_BYTES) == "OK"
        assert client("CONFIG", "SET", "cache-databases", 0, "maxmemory-policy", "allkeys-lru") == "OK"
    for keys in first, second:
        client.fill(keys, VALUE)
    time.sleep(2)
    assert client("DBSIZE") == 2 * KEYS
    groups = [first[:HOT], second[:HOT]] if CONTROL else [first[:HOT] + second[:HOT]]
    end, results = time.time() + 10, multiprocessing.Queue()
    for i in range(CLIENTS):
        multiprocessing.Process(target=overwrite, args=(ports[i % 2], groups, end, results), daemon=True).start()
    small = []
    while FULL and time.time() < end:
        small += [client("SET", spare, 500 * VALUE)]
        client("DEL", spare)
    confirmed, full = map(sum, zip(*[results.get(timeout=60) for _ in range(CLIENTS)], strict=False))
    assert confirmed
    gone = [KEYS - HOT - client("EXISTS", *keys[HOT:]) for keys in (first, second)]
    refused = sum(reply.startswith("FULL") for reply in small)
    saw = (
        f"after {confirmed} MSETs, the two half-empty cells had lost "
        f"{gone[0]} and {gone[1]} of their {KEYS - HOT} other keys"
    )
    return sum(gone) + full + refused, saw + f"; {full} MSETs and {refused} of {len(small)} SETs of 1 MB got FULL"


main(case)

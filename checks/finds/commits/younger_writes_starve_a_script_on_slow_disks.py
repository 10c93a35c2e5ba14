#!/usr/bin/env python3
"""With syncs of 50 ms and no fault, three clients' transactions keep overtaking a script until it fails.

Promises X9 ("the oldest goes first") and X8. The script reads `TIME` and three keys in three cells. Each other client
repeats a transaction that increments two of them. In the control, a fourth such transaction takes the script's place.
"""

import random
import threading
import time

import case_rig
import rig
from case_rig import CONTROL
from harness.shim import SLOW

SCRIPT = "redis.call('TIME') return redis.call('MGET', unpack(KEYS))"


def case(cluster):
    shims = rig.with_shims(cluster, slow_ms=50)
    client = cluster.found(9, "--placement", "hash")
    keys, others, done = [client.keys_of(cell, 1, 3)[0] for cell in range(3)], [], threading.Event()
    client.fill(keys, "1")
    for shim in shims:
        shim.set_syncs(SLOW)

    def increment(connection, some):
        return connection.pipeline([("MULTI",), *[("INCR", key) for key in some], ("EXEC",)])[-1]

    def write():
        connection = case_rig.Client(client.port)
        while not done.is_set():
            began = time.monotonic()
            if isinstance(increment(connection, random.sample(keys, 2)), list):
                others.append((began, time.monotonic()))

    writers = [threading.Thread(target=write, daemon=True) for _ in range(3)]
    for writer in writers:
        writer.start()
    failed, overtaken = 0, 0
    for _ in range(8):
        began = time.monotonic()
        reply = increment(client, keys) if CONTROL else client("EVAL", SCRIPT, 3, *keys)
        failed += isinstance(reply, rig.Error)
        overtaken = max(overtaken, sum(began < start for start, _ in others))
    done.set()
    for writer in writers:
        writer.join()
    return failed, f"{failed} of 8 calls failed, and up to {overtaken} younger transactions overtook one"


case_rig.main(case)

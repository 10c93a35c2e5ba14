#!/usr/bin/env python3
"""A flush leaves a part of a confirmed MSET, transaction or script, for good. It takes no fault.

`--control` stops the writers before each flush.
"""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import case_rig
import rig

FLUSHES, KEYS = 8, 20
SCRIPT = "for _, key in ipairs(KEYS) do redis.call('incr', key) end return 'OK'"
WRITES = [
    lambda keys: [("MSET", *(word for key in keys for word in (key, 1)))],
    lambda keys: [("MULTI",), *(("INCR", key) for key in keys), ("EXEC",)],
    lambda keys: [("EVAL", SCRIPT, len(keys), *keys)],
    lambda keys: [
        ("MULTI",),
        ("SELECT", 1),
        ("SET", keys[0], 1),
        ("SELECT", 0),
        *(("SET", key, 1) for key in keys),
        ("EXEC",),
    ],
]
names = itertools.count()


def write(port, commands, stop):
    client, sent = rig.Client(port), []
    while not stop.is_set():
        name = next(names)
        sent.append([f"order:{name}:{line}" for line in range(KEYS)])
        client.pipeline(commands(sent[-1]))
    return sent


def count_torn(client, flush):
    stop = threading.Event()
    with ThreadPoolExecutor(len(WRITES)) as pool:
        writers = [pool.submit(write, client.port, commands, stop) for commands in WRITES]
        time.sleep(0.2)
        if case_rig.CONTROL:
            stop.set()
            [writer.result() for writer in writers]
        has_flushed = rig.within(30, lambda: client(flush) == "OK")
        time.sleep(0.1)
        stop.set()
    assert has_flushed
    return sum(0 < case_rig.existing(client, keys) < KEYS for writer in writers for keys in writer.result())


def case(cluster):
    client = cluster.found(9)
    torn = sum(count_torn(client, flush) > 0 for flush in ["FLUSHALL", "FLUSHDB"] * (FLUSHES // 2))
    return torn, f"{torn} of {FLUSHES} flushes left a part of a write"


case_rig.main(case)

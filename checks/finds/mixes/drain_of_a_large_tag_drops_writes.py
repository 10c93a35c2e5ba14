#!/usr/bin/env python3
"""While a cell hands over the slot of a large {tag}, a confirmed transaction loses some of its keys. No fault.

250,000 small keys share a tag, whose home is drained. Pairs of transactions overwrite the same 300 of them at the
same time. One gives them an expiry that has passed (`SET k x EXAT 1`), and the other a value that is to last. Each
also counts in another cell, which tells their order. If the lasting one was second, all 300 keys must have its value.
In the control the expiry is far in the future. With `--small` (a second control) the tag has only 50,000 keys."""

import multiprocessing
import random
import sys
import threading
import time

import rig
from case_rig import CONTROL, main
from rig import Client, Error

KEYS, PAIRS, WIDTH = 50_000 if "--small" in sys.argv else 250_000, 24, 300


def contend(port, keys, counter, stop, results):
    brief, lasting = Client(port), Client(port)
    expiry = 4_000_000_000 if CONTROL else 1
    script = [["MULTI"], *[["SET", key, "x", "EXAT", expiry] for key in keys], ["INCR", counter]]
    judged, lost, n = 0, [], 0
    while not stop.is_set() and not lost:
        n += 1
        if lasting("MSET", *[word for key in keys for word in (key, "old")]) != "OK":
            continue
        brief.pipeline(script)
        lasting.pipeline([["MULTI"], ["MSET", *[word for key in keys for word in (key, n)]], ["INCR", counter]])
        first = []
        thread = threading.Thread(target=lambda first=first: first.append(brief("EXEC")))
        thread.start()
        time.sleep(random.random() * 0.006)
        second = lasting("EXEC")
        thread.join()
        if any(isinstance(it, Error) and it.startswith("UNKNOWN") for it in (first[0], second)):
            break
        if isinstance(first[0], list) and isinstance(second, list) and second[-1] > first[0][-1]:
            while isinstance(values := lasting("MGET", *keys), Error):
                pass
            judged += 1
            lost = [(key, n) for key, value in zip(keys, values, strict=False) if value != b"%d" % n]
    results.put((judged, lost))


def case(cluster):
    client = cluster.found(12)
    tag = next(f"{{t{i}}}" for i in range(999) if client("HUDDLE.LOCATE", f"{{t{i}}}a") == [0])
    keys = [f"{tag}:session:{i:08}" for i in range(KEYS)]
    for i in range(0, KEYS, 5000):
        client.fill(keys[i : i + 5000], "old")
    counters = client.keys_of(3, PAIRS, 4)
    assert len(counters) == PAIRS
    stop, results = multiprocessing.Event(), multiprocessing.Queue()
    for i, counter in enumerate(counters):
        work = client.port, keys[i * WIDTH : (i + 1) * WIDTH], counter, stop, results
        multiprocessing.Process(target=contend, args=work, daemon=True).start()
    time.sleep(1)
    cluster.tool("admin", "drain", 0, "--gateway", f"127.0.0.1:{client.port}").check_returncode()

    def has_new_home():
        return client("HUDDLE.LOCATE", tag + "absent") in ([1], [2], [3])

    assert rig.within(120, has_new_home), "the tag got no new home"
    time.sleep(1)
    stop.set()
    ends = [results.get(timeout=40) for _ in counters]
    judged, torn = sum(it[0] for it in ends), [it[1] for it in ends if it[1]]
    assert judged and all(process.poll() is None for process in cluster.processes.values())
    saw = f"{len(torn)} of {judged} confirmed transactions lost keys, {sum(map(len, torn))} in all"
    if torn:
        time.sleep(1)
        key, n = torn[0][0]
        saw += f": {key} was set to {n}, and 2 s later a new gateway reads {cluster.gateway(range(12))('GET', key)}"
    return torn, saw


main(case)

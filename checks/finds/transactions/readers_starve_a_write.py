#!/usr/bin/env python3
"""A key that many queries read can hardly be written, while other keys of those queries are busy. No fault.

Readers send `MGET shared` and 20 of 400 other keys. Writers send an MSET of two of those 400. Each waits for its reply.
One more client, at a gateway of its own, sends `SET shared` and a SET of a key in the same cell that nobody reads.
In the control, the readers have another shared key.
With `--pipelines` the readers send pipelined GETs, and the writers single SETs. That form must pass too."""

import multiprocessing
import os
import random
import selectors
import socket
import sys
import time

from case_rig import CONTROL, main
from harness.client import encode
from rig import Error

READERS, WRITERS = int(os.environ.get("READERS", 200)), int(os.environ.get("WRITERS", 100))
KEYS, PIPELINES = [f"item:{i}" for i in range(400)], "--pipelines" in sys.argv


def load(port, connections, make, count):
    requests = [encode([*make(), ["ECHO", "end"]]) for _ in range(5000)]
    selector = selectors.DefaultSelector()
    for _ in range(connections):
        connection = socket.create_connection(("127.0.0.1", port))
        selector.register(connection, selectors.EVENT_READ, bytearray())
        connection.sendall(random.choice(requests))
    while True:
        for key, _ in selector.select():
            key.data.extend(key.fileobj.recv(1 << 16))
            if key.data.endswith(b"end\r\n"):
                count[b"UNAVAILABLE" in key.data] += 1
                key.data.clear()
                key.fileobj.sendall(random.choice(requests))


def case(cluster):
    client = cluster.found(9)
    port = cluster.gateway(range(9)).port
    shared, unread, elsewhere = client.keys_of(0, 3, 3)
    client.fill([*KEYS, shared, unread, elsewhere], "0")

    def read():
        keys = [elsewhere if CONTROL else shared, *random.sample(KEYS, 20)]
        return [["GET", key] for key in keys] if PIPELINES else [["MGET", *keys]]

    def write():
        a, b = random.sample(KEYS, 2)
        return [["SET", a, 1] if PIPELINES else ["MSET", a, 1, b, 1]]

    reads, writes = multiprocessing.RawArray("q", 2), multiprocessing.RawArray("q", 2)
    loads = [(READERS, read, reads), (WRITERS, write, writes)]
    workers = [multiprocessing.Process(target=load, args=(port, *it), daemon=True) for it in loads]
    for worker in workers:
        worker.start()
    try:
        time.sleep(2)
        tries, end = {shared: [], unread: []}, time.time() + 20
        while time.time() < end:
            for key, own in tries.items():
                began = time.time()
                own.append((isinstance(client("SET", key, 1), Error), time.time() - began))
            time.sleep(0.3)
        assert reads[0] and writes[0] and all(worker.is_alive() for worker in workers)
    finally:
        for worker in workers:
            worker.kill()
    failed = {key: sum(it[0] for it in own) for key, own in tries.items()}
    told = {
        key: f"{failed[key]} of {len(own)} failed (slowest {max(it[1] for it in own):.2f} s)"
        for key, own in tries.items()
    }
    saw = f"SET of the shared key: {told[shared]}; of the unread key: {told[unread]}; "
    saw += f"meanwhile {reads[1]} of {sum(reads)} reads and {writes[1]} of {sum(writes)} other writes failed"
    assert not failed[unread], "the machine is overloaded: " + saw
    return failed[shared], saw


main(case)

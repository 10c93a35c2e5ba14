#!/usr/bin/env python3
"""Streams of separate reads aren't shed if their sender's buffer cuts them, so their backlog long outlasts a surge.

Six connections each send 1,500 GETs a second of a large value, for 5 s, through a buffer that goes out when it holds
4,096 bytes. The control sends the same commands whole.
"""

import collections
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from case_rig import CONTROL, main

KEY = "k" * 100
COMMAND = b"*2\r\n$3\r\nGET\r\n$100\r\n%s\r\n" % KEY.encode()
RATE, SECONDS, PATIENCE = 1500, 5, 10
PIECE_BYTES = 33 * len(COMMAND) if CONTROL else 4096


def send(link, began):
    stream = COMMAND * RATE * SECONDS
    for start in range(0, len(stream), PIECE_BYTES):
        time.sleep(max(0, began + SECONDS * start / len(stream) - time.monotonic()))
        link.sendall(stream[start : start + PIECE_BYTES])


def receive(link, began):
    replies, counts = link.makefile("rb"), collections.Counter()
    while counts.total() < RATE * SECONDS and time.monotonic() < began + SECONDS + PATIENCE:
        line = replies.readline().decode()
        if line.startswith("$"):
            replies.read(int(line[1:]) + 2)
        counts["ok" if line.startswith("$") else line.split()[-1]] += 1
    return counts


def case(cluster):
    client = cluster.found(3)
    client.fill([KEY], "x" * 900_000)
    links = [socket.create_connection(("127.0.0.1", client.port)) for _ in range(6)]
    began = time.monotonic()
    with ThreadPoolExecutor(2 * len(links)) as pool:
        for link in links:
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            pool.submit(send, link, began)
        counts = sum(pool.map(lambda link: receive(link, began), links), collections.Counter())
    late = time.monotonic() - began - SECONDS
    return late >= PATIENCE, f"{dict(counts)} of {6 * RATE * SECONDS}, {late:.1f} s after the surge"


main(case)

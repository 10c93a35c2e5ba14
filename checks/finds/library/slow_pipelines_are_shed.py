#!/usr/bin/env python3
"""Clients that each wait for one deep pipeline, over a slow link, get "(overloaded)" once the gateway is behind.

Six connections each send one pipeline of GETs of a large value, in pieces of 1,400 bytes, as a link would cut it. They
read their replies meanwhile, as ioredis does. The control reads a small value, so the gateway keeps up.
"""

import collections
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from case_rig import CONTROL, main

COMMANDS, PIECE_BYTES = 15_000, 1400
PIPELINE = b"*2\r\n$3\r\nGET\r\n$4\r\npage\r\n" * COMMANDS


def send(link):
    for start in range(0, len(PIPELINE), PIECE_BYTES):
        link.sendall(PIPELINE[start : start + PIECE_BYTES])
        time.sleep(0.008)


def receive(link):
    replies, counts = link.makefile("rb"), collections.Counter()
    for _ in range(COMMANDS):
        line = replies.readline().decode()
        if line.startswith("$"):
            replies.read(int(line[1:]) + 2)
        counts["ok" if line.startswith("$") else line.split()[-1]] += 1
    return counts


def case(cluster):
    client = cluster.found(3)
    client.fill(["page"], "x" * (10 if CONTROL else 200_000))
    links = [socket.create_connection(("127.0.0.1", client.port)) for _ in range(6)]
    with ThreadPoolExecutor(2 * len(links)) as pool:
        for link in links:
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            pool.submit(send, link)
        counts = sum(pool.map(receive, links), collections.Counter())
    return counts["(overloaded)"] > 0, str(dict(counts))


main(case)

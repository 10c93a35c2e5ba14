#!/usr/bin/env python3
"""The MGETs of a shared connection, as ioredis's or Lettuce's, are never gathered.

One connection keeps 200 MGETs of 100 keys in flight, each of one of 50 fixed groups. Nothing is written.
`--control` keeps 20 in flight.
"""

import random
import sys
import threading
import time

import case_rig
from harness.client import encode

WINDOW = next((int(it) for it in sys.argv if it.isdigit()), 20 if case_rig.CONTROL else 200)
REPLY = b"*100\r\n" + b"$10\r\n0123456789\r\n" * 100


def case(cluster):
    client = cluster.found(9, "--bundle-memory=0")  # Only moves may gather.
    groups = [[f"g{g}:{i}" for i in range(100)] for g in range(50)]
    client.fill([key for group in groups for key in group], "0123456789")
    commands = [encode([("MGET", *group)]) for group in groups]

    def cells():
        return round(sum(len(set(client("HUDDLE.LOCATE", *group))) for group in groups[:50]) / 50, 2)

    def write(writer):
        while True:
            writer.pipeline([("SET", random.choice(random.choice(groups)), "0123456789") for _ in range(10)])

    threading.excepthook = lambda _: None
    if "--writer" in sys.argv:
        threading.Thread(target=write, args=[case_rig.Client(cluster.gateway(range(9)).port)], daemon=True).start()
    shared, seen, sent, received = case_rig.Client(client.port).socket, [cells()], 0, 0
    for _ in range(4):
        end = time.monotonic() + 5
        while time.monotonic() < end:
            count = WINDOW - sent + received // len(REPLY)
            for command in random.choices(commands, k=count):
                shared.sendall(command)
            data = shared.recv(1 << 22)
            assert data and b"-" not in data
            sent, received = sent + count, received + len(data)
        seen.append(cells())
    return seen[-1] > 2, f"cells for each group, every 5 s: {seen}, after {sent} MGETs"


case_rig.main(case)

#!/usr/bin/env python3
"""One ZUNION of nine sets keeps other clients of its gateway from any reply, even to PING, for over 4 s.

With --memory, four clients send it at once, and the gateway's memory is judged instead. The ZUNION itself may be
refused. The control reads the same sets with SMEMBERS.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from bystanders import Bystanders, peak_mib
from case_rig import CONTROL, connect, pair, run


def drain(client, commands):
    for command in commands:
        client.send_all([command, ["ECHO", "the end"]])
        tail, size = b"", 0
        while not tail.endswith(b"the end\r\n") and (part := client.socket.recv(1 << 20)):
            tail, size = (tail + part[-20:])[-20:], size + len(part)
    return size >> 20


def check():
    huddle, _ = pair(3, "--gateway-arg=--threads=4")
    keys, judges_memory = [f"day{n}" for n in range(9)], "--memory" in sys.argv
    for n, key in enumerate(keys):
        for first in range(n * 500000, (n + 1) * 500000, 100000):
            assert huddle("SADD", key, *range(first, first + 100000)) == 100000
    commands = [["SMEMBERS", key] for key in keys] if CONTROL else [["ZUNION", len(keys), *keys, "WITHSCORES"]]
    others, clients = Bystanders(["PING"], 8), [connect(6400, 150) for _ in range(4 if judges_memory else 1)]
    sizes = list(ThreadPoolExecutor(4).map(lambda client: drain(client, commands), clients))
    longest, _ = others.end()
    peak = peak_mib(huddle.up.gateways[0].pid)
    seen = (
        f"the last replies took {sizes} MiB; another client's PING waited {longest:.1f} s; the gateway took {peak} MiB"
    )
    return peak >= 1300 if judges_memory else longest >= 4, seen


run(check)

#!/usr/bin/env python3
"""Writes that have failed for a silent holder come to block keys that only healthy servers have cached.

A gateway and two servers of cell 3 are paused, so writes to the keys that one of those has cached must wait, as
promised. 300 clients keep writing those keys, and get UNAVAILABLE. After about 1,000 such failures they stop. A
key whose only copy is on a healthy server of cell 0 then can't be written either, for as long as the fault lasts.
With `--control`, only 30 clients write.
"""

import signal
import threading
import time

from case_rig import CONTROL, main
from rig import BASE_PORT, Client, roles

SERVERS, WRITERS = 12, 30 if CONTROL else 300


def case(cluster):
    client = cluster.found(SERVERS, "--threads", 1)
    assert cluster.gateway(range(3), "--threads", 1)("GET", "warm") is None
    keys = client.keys_of(1, 110, SERVERS // 3)
    stuck, others = keys[:100], keys[100:]
    client.fill(keys, "1")
    time.sleep(4)
    (_, holder, peer), healthy = roles(client, 3), roles(client, 0)[1]
    assert (client("HUDDLE.BUNDLE", holder, *stuck), client("HUDDLE.BUNDLE", healthy, *others)) == (100, 10)
    time.sleep(0.5)
    for name in holder, peer, "gateway-2":
        cluster.processes[name].send_signal(signal.SIGSTOP)
    assert client("SET", others.pop(), 2) == "OK"
    replies = []

    def write(number):
        own = Client(BASE_PORT + 51)
        replies.extend([own("SET", stuck[number % 100], 2) for _ in range(5)])

    threads = [threading.Thread(target=write, args=(it,)) for it in range(WRITERS)]
    [it.start() for it in threads]
    [it.join() for it in threads]
    assert "OK" not in replies, "no write had to wait"
    time.sleep(10)
    failed = [reply for key in others[:3] if (reply := client("SET", key, 2)) != "OK"]
    return bool(failed), f"10 s after {len(replies)} failed writes, {len(failed)} of 3 other keys failed: {failed[:1]}"


main(case)

#!/usr/bin/env python3
"""With no fault, a subscriber misses messages that PUBLISH had already counted as delivered to it, and isn't closed
(E9, G1).

Four publishers each send one message of 256 KiB through one gateway, and each gets 1. Only then does the
subscriber, on another gateway, send UNSUBSCRIBE, and read up to its confirmation. In Redis, all four come before
that. With --pause, which must pass too, the messages are tiny, and the subscriber's gateway is paused for 20 ms
meanwhile. With --control, the subscriber waits 100 ms first. With --redis, the same runs against redis-server.
With --reset, it sends RESET instead.
"""

import signal
import sys
import time

from case_rig import CONTROL, main, redis
from rig import Client

LEAVE = ["RESET"] if "--reset" in sys.argv else ["UNSUBSCRIBE", "news"]


def case(cluster):
    if "--redis" in sys.argv:
        first = redis(cluster)
        subscriber = Client(first.port)
    else:
        first = cluster.found(3)
        subscriber = cluster.gateway(range(3))
    publishers, pauses = [Client(first.port) for _ in range(4)], "--pause" in sys.argv
    message, missed, rounds, end = "x" * (1 if pauses else 256 << 10), 0, 0, time.monotonic() + 15
    while time.monotonic() < end:
        assert subscriber("SUBSCRIBE", "news") == [b"subscribe", b"news", 1]
        if pauses:
            cluster.processes["gateway-2"].send_signal(signal.SIGSTOP)
        for it in publishers:
            it.send_all([("PUBLISH", "news", message)])
        assert [it.read() for it in publishers] == [1] * 4
        if not CONTROL:
            subscriber.send_all([LEAVE])
        if pauses:
            time.sleep(0.02)
            cluster.processes["gateway-2"].send_signal(signal.SIGCONT)
        if CONTROL:
            time.sleep(0.1)
            subscriber.send_all([LEAVE])
        missed, rounds = missed + 4, rounds + 1
        while subscriber.read()[0] == b"message":
            missed -= 1
        assert subscriber("PING") == "PONG"
    return missed > 0, f"{missed} of {4 * rounds} counted messages never came, and the connection stayed open"


main(case)

#!/usr/bin/env python3
"""With no fault, a transaction commits without its PUBLISH if its client leaves before the reply (X1, E15, E9, G1).

Each of 100 clients sends MULTI, INCR, PUBLISH, EXEC in one piece and closes its socket, as a cancelled request or a
process that exits does. In Redis each transaction runs whole or not at all. In Huddle many commit and publish nothing,
and the subscriber stays open. With --kill, CLIENT KILL closes the connection instead. With --control, each client
reads its reply first. With --redis, the same runs against redis-server.
"""

import sys
import time

from case_rig import CONTROL, main, redis
from rig import Client


def case(cluster):
    first = redis(cluster) if "--redis" in sys.argv else cluster.found(3)
    subscriber = Client(first.port)
    assert subscriber("SUBSCRIBE", "news") == [b"subscribe", b"news", 1]
    for i in range(100):
        with Client(first.port) as writer:
            number = writer("CLIENT", "ID")
            writer.send_all([("MULTI",), ("INCR", "orders"), ("PUBLISH", "news", i), ("EXEC",)])
            if CONTROL:
                assert [writer.read() for _ in range(4)][-1] == [i + 1, 1]
            time.sleep(i % 10 * 0.0002)
            if "--kill" in sys.argv:
                assert first("CLIENT", "KILL", "ID", number) == 1
        time.sleep(0.02)
    time.sleep(4)
    commits, heard = int(first("GET", "orders")), 0
    try:
        first("PUBLISH", "news", "end")
        while subscriber.read()[2] != b"end":
            heard += 1
    except OSError:
        return False, "the subscriber was closed"
    return heard != commits, f"{commits} transactions committed, but the open subscriber got {heard} messages"


main(case)

#!/usr/bin/env python3
"""A RESP3 subscriber that has since logged in as another user goes on hearing after that user is deleted.

Redis closes it. The control logs in before it subscribes.
"""

import time

from case_rig import CONTROL, main, ok
from rig import Client


def case(cluster):
    operator = cluster.found(3)
    for name in "first", "second":
        ok(operator, "ACL", "SETUSER", name, "on", ">word", "&news", "+@pubsub")
    listener = Client(operator.port)
    listener("HELLO", 3, "AUTH", "first", "word")
    steps = [("SUBSCRIBE", "news"), ("AUTH", "second", "word")]
    listener.send_all(steps[::-1] if CONTROL else steps)
    time.sleep(1)
    assert b"subscribe" in listener.socket.recv(999)
    assert operator("ACL", "DELUSER", "second") == 1
    time.sleep(3)
    operator("PUBLISH", "news", "private")
    listener.socket.settimeout(3)
    try:
        heard = listener.socket.recv(999)
    except OSError:
        heard = b""
    return b"private" in heard, f"3 s after its user was deleted, the subscriber got {heard!r}"


main(case)

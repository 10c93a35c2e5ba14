#!/usr/bin/env python3
"""A MONITOR goes on showing every command after its user has lost the right to run it."""

import time

from case_rig import main, ok
from rig import Client


def case(cluster):
    operator = cluster.found(3)
    ok(operator, "ACL", "SETUSER", "watcher", "on", ">word", "+monitor")
    watcher = Client(operator.port)
    ok(watcher, "AUTH", "watcher", "word")
    ok(watcher, "MONITOR")
    ok(operator, "ACL", "SETUSER", "watcher", "-monitor")
    time.sleep(3)
    ok(operator, "SET", "private", 1)
    heard = watcher.socket.recv(999)
    return b"private" in heard, f"3 s after its right was taken, the monitor got {heard!r}"


main(case)

#!/usr/bin/env python3
"""MULTI, SUNION a b, DEL a b, EXEC commits its DEL, and then gives an error in place of the union.

No node fails: 16 other clients count intersections of another set. With --pause there are none, and the gateway is
paused for 4 s once the DEL shows. --control leaves out both triggers.
"""

import contextlib
import signal
import sys
import threading
import time

from case_rig import CONTROL, connect, huddle_up, run, until

MEMBERS = 300_000
PAUSE = "--pause" in sys.argv


def case():
    up = huddle_up(3, "--gateways", 2)
    client = until("it listens", lambda: connect(6400, 200))
    until("it serves", lambda: client("DEL", *range(40)) == 0)
    for key in "a", "b", "shared":
        for at in range(0, MEMBERS, 10_000):
            until("it is saved", lambda key=key, at=at: isinstance(client("SADD", key, *range(at, at + 10_000)), int))
    stop = threading.Event()

    def read():
        own = connect(6400, 200)
        with contextlib.suppress(OSError):
            while not stop.is_set():
                own("SINTERCARD", 8, *["shared"] * 8)

    for _ in range(0 if CONTROL or PAUSE else 16):
        threading.Thread(target=read, daemon=True).start()

    def pause():
        other = connect(6401)
        until("they are deleted", lambda: other("EXISTS", "a") == 0, gap=0)
        up.gateways[0].send(signal.SIGSTOP)
        time.sleep(4)
        up.gateways[0].send(signal.SIGCONT)

    if PAUSE and not CONTROL:
        threading.Thread(target=pause, daemon=True).start()
    time.sleep(2)
    for _ in range(10):
        reply = client.pipeline([("MULTI",), ("SUNION", "a", "b"), ("DEL", "a", "b"), ("EXEC",)])[-1]
        if isinstance(reply, list):
            break
        print(reply)
    stop.set()
    if isinstance(reply, str):
        return False, "each EXEC failed whole"
    union, deleted = reply
    is_wrong = isinstance(union, str)
    return (
        is_wrong,
        f"SUNION gave {union if is_wrong else len(union)!r}, DEL gave {deleted}, EXISTS {client('EXISTS', 'a', 'b')}",
    )


run(case)

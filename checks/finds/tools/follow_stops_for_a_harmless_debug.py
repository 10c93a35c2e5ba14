#!/usr/bin/env python3
"""Someone sends Redis one `DEBUG OBJECT`, which changes nothing. `--follow` stops, and says that Redis was flushed.

Database 1 has a few busy counters. `--control` sends `OBJECT ENCODING` instead.
"""

import threading
import time

import case_rig
from data_tools import finish, follow, huddle, redis


def case():
    huddle()
    source = redis(7000, "--enable-debug-command", "local")
    source.many(("SET", f"account:{i}", "saved") for i in range(3000))
    counter, done = case_rig.StrictClient(7000, database=1), threading.Event()

    def count():
        while not done.wait(0.001):
            counter.many(("INCR", f"hits:{i}") for i in range(5))

    thread = threading.Thread(target=count, daemon=True)
    thread.start()
    follower = follow()
    time.sleep(2)
    source(*(("OBJECT", "ENCODING") if case_rig.CONTROL else ("DEBUG", "OBJECT")), "account:1")
    time.sleep(5)
    done.set()
    thread.join()
    code, output = finish(follower)
    return code, f"it exits with {code}: {output[-300:]}"


case_rig.run(case)

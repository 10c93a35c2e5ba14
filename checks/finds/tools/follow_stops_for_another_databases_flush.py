#!/usr/bin/env python3
"""`--follow` of database 0 stops with "has lost data" when database 5 is flushed, if its keys are in use.

A client keeps renewing 2,000 sessions. With --reset, CONFIG RESETSTAT takes the flush's place. The control has neither.
"""

import sys
import threading
import time

from case_rig import CONTROL, run
from data_tools import Client, caught_up, finish, huddle, redis, start, tool

URL = "--from=redis://127.0.0.1:7000/0"


def check():
    _, source, done = huddle(), redis(), threading.Event()
    keys = [f"session:{n}" for n in range(2000)]
    source.many(("SET", key, "logged in", "EX", 3600) for key in keys)

    def renew():
        client, at = Client(7000), 0
        while not done.wait(0.01):
            client.many(("EXPIRE", key, 3600) for key in keys[at : at + 50])
            at = (at + 50) % len(keys)

    threading.Thread(target=renew, daemon=True).start()
    follower = start("import", URL, "--follow", "--json")
    caught_up(follower)
    if not CONTROL:
        Client(7000, 5)(*(["CONFIG", "RESETSTAT"] if "--reset" in sys.argv else ["FLUSHDB"]))
        caught_up(follower, passes=1 if "--reset" in sys.argv else 2)
    time.sleep(3)
    done.set()
    time.sleep(0.3)
    code, output = finish(follower)
    print(f"exit code {code}: {output[:600]}")
    if code or tool("verify", URL)[0]:
        return "Redis lost nothing, but the import stopped"


run(check)

#!/usr/bin/env python3
"""After Redis restarts from an old file, `--follow` brings back the keys that it had deleted, and exits with 0.

In the control, Redis saves after the deletes.
"""

from case_rig import CONTROL, run
from data_tools import caught_up, finish, follow, huddle, redis, until


def check():
    cluster, source = huddle(), redis()
    keys = [f"token:{n}" for n in range(1000)]
    source.many(("SET", key, "valid") for key in keys)
    source("SAVE")
    follower = follow()
    source("DEL", *keys[:500])
    until("the deletes are copied", lambda: cluster("DBSIZE") == 500)
    if CONTROL:
        source("SAVE")
    source.process.kill()
    source.process.wait()
    redis()
    caught_up(follower, passes=2)
    code, output = finish(follower)
    print(f"exit code {code}: {output[:500]}")
    if back := cluster("EXISTS", *keys[:500]):
        return f"{back} of 500 deleted keys are back in Huddle, and the import exited with {code}"


run(check)

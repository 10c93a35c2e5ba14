#!/usr/bin/env python3
"""`--follow --replace --prune` mirrors a Redis that restarts from an old file during its first pass, and exits with 0.

It sees the restart, but weighs only the keys that this run has copied, and there are none yet. In the control, Redis
restarts after that pass.
"""

from case_rig import CONTROL, run
from data_tools import caught_up, finish, follow, huddle, redis, start, until


def check():
    cluster, source = huddle(), redis()
    for first in range(0, 60_000, 1000):
        source("MSET", *[word for n in range(first, first + 1000) for word in (f"account:{n}", "old")])
    source("SAVE")
    orders, accounts = [f"order:{n}" for n in range(8000)], [f"account:{n}" for n in range(8000)]
    source.many(("SET", key, "new") for key in orders + accounts)
    assert finish(follow())[0] == 0 and cluster("DBSIZE") == 68_000
    source("CONFIG", "RESETSTAT")
    follower = start("import", "--from=redis://127.0.0.1:7000", "--follow", "--json", "--replace", "--prune")
    until("it reads keys", lambda: b"cmdstat_type" in source("INFO", "commandstats"))
    if CONTROL:
        caught_up(follower)
    source.process.kill()
    source.process.wait()
    redis()
    caught_up(follower, passes=2 if CONTROL else 1)
    code, output = finish(follower)
    print(f"exit code {code}: {output[:600]}")
    gone = cluster.many(("EXISTS", key) for key in orders).count(0)
    old = cluster.many(("GET", key) for key in accounts).count(b"old")
    if gone or old:
        return f"Huddle lost {gone} keys, {old} went back to old values, and the import exited with {code}"


run(check)

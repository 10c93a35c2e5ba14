#!/usr/bin/env python3
"""From Redis 6, the last pass of `--follow --replace` undoes clients' writes to keys that Redis never changed.

There an expiry is read as a time to live, so it differs a little at each reading, and that is taken for a change.
A Redis without PEXPIRETIME stands for Redis 6, unless --real is given. The control has the command.
"""

import sys

from case_rig import CONTROL, run
from data_tools import finish, follow, huddle, redis


def check():
    hiding = [] if CONTROL or "--real" in sys.argv else ["--rename-command", "PEXPIRETIME", "hidden"]
    cluster, source = huddle(), redis(7000, *hiding)
    keys = [f"session:{n}" for n in range(20_000)]
    source.many(("SET", key, "logged in", "EX", 86400) for key in keys)
    follower = follow(7000, "--replace", "--prune")
    deleted, written = keys[::400], keys[1::400]
    assert cluster("DEL", *deleted) == 50
    cluster.many(("SET", key, "new") for key in written)
    code, output = finish(follower)
    print(f"exit code {code}: {output[:300]}")
    back, old = cluster("EXISTS", *deleted), cluster("MGET", *written).count(b"logged in")
    if back or old:
        return f"{back} of 50 deletes and {old} of 50 writes were undone, and the import exited with {code}"


run(check)

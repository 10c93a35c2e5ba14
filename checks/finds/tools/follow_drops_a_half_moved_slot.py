"""`import --follow` deletes the moved keys of a half-moved slot if its source fails over, and exits with 0.

It needs a Redis whose replicas don't learn of a migration, such as Redis 7 or 8. The keys are still on the importing
node. The control has no failover: the import then fails.
"""

import shutil
import subprocess
import sys
import time

from case_rig import CONTROL, run
from data_tools import caught_up, finish, follow, huddle, redis_cluster, until


def check():
    cluster = huddle()
    coverage = "yes" if "--full-coverage" in sys.argv else "no"
    options = "--repl-diskless-sync-delay", 0, "--cluster-require-full-coverage", coverage
    source, target, _, replica = nodes = redis_cluster(3, 1, *options)
    keys = [f"{{user1000}}:order:{n}" for n in range(200)]
    slot = source("CLUSTER", "KEYSLOT", keys[0])
    source.many(("SET", key, "paid") for key in keys)
    for node in nodes[:3]:
        node.many((("SET", f"other:{n}", n) for n in range(5000)), raises=False)
    follower = follow(7000, "--retry-for=8")
    target("CLUSTER", "SETSLOT", slot, "IMPORTING", source.id)
    source("CLUSTER", "SETSLOT", slot, "MIGRATING", target.id)
    source("MIGRATE", "127.0.0.1", target.port, "", 0, 5000, "KEYS", *keys[:150])
    if not CONTROL:
        for node in nodes:
            until("all know the replica", lambda node=node: b"slave" in node("CLUSTER", "NODES"))
        replica("CLUSTER", "FAILOVER")
        caught_up(follower, passes=2)
    code, output = finish(follower)
    print(f"exit code {code}: {output[-450:]}")
    on_target, held = target("CLUSTER", "COUNTKEYSINSLOT", slot), cluster("EXISTS", *keys)
    if held != len(keys):
        fix = ["redis-cli", "--cluster", "fix", f"127.0.0.1:{target.port}", "--cluster-yes"]
        if shutil.which(fix[0]) and "--fix" in sys.argv:
            subprocess.run(fix, input=b"yes\n", capture_output=True, timeout=30)
            time.sleep(2)
            print("after --cluster fix, the nodes give:", [node.many([("EXISTS", *keys)], False) for node in nodes])
        return (
            f"the import exited with {code}, and deleted {len(keys) - held} keys, "
            f"though a primary still has {on_target} of them"
        )


run(check)

"""A restore into a cluster that is too small and evicts exits with 0, and removes keys that the backup lacks.

The control has the policy noeviction. With --import the items come from a Redis.
"""

import sys

from case_rig import CONTROL, FOLDER, run
from data_tools import huddle, redis, tool


def check():
    source = redis() if "--import" in sys.argv else huddle(6500)
    cluster = huddle(6400, 3, "--capacity=20MB")
    if not CONTROL:
        cluster("CONFIG", "SET", "maxmemory-policy", "volatile-lru")
    own, keys = [f"own:{n}" for n in range(1000)], [f"cart:{n}" for n in range(20_000)]
    cluster.many(("SET", key, "x", "EX", 86400) for key in own)
    source.many(("SET", key, "v" * 2000, "EX", 86400) for key in keys)
    if "--import" in sys.argv:
        code, output = tool("import", "--from=redis://127.0.0.1:7000")
    else:
        assert tool("backup", f"--to={FOLDER}/shop.backup", gateway=6500)[0] == 0
        code, output = tool("restore", f"--from={FOLDER}/shop.backup")
    print(f"exit code {code}: {output[:300]}")
    held, left = cluster("EXISTS", *keys), cluster("EXISTS", *own)
    if code == 0 and held != len(keys):
        return (
            f"it exited with 0, but the cluster has {held} of {len(keys)} items, and {left} of {len(own)} earlier keys"
        )


run(check)

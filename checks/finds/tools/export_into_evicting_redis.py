"""`export` to a Redis that evicts exits with 0, though Redis has dropped most items, and keys of its own.

The control's Redis has the policy noeviction, and the export then fails with OOM.
"""

from case_rig import CONTROL, run
from data_tools import huddle, redis, tool


def check():
    policy = "noeviction" if CONTROL else "volatile-lru"
    cluster, target = huddle(), redis(7000, "--maxmemory", "20mb", "--maxmemory-policy", policy)
    own, keys = [f"own:{n}" for n in range(1000)], [f"cart:{n}" for n in range(20_000)]
    target.many(("SET", key, "x", "EX", 86400) for key in own)
    cluster.many(("SET", key, "v" * 2000, "EX", 86400) for key in keys)
    code, output = tool("export", "--to=redis://127.0.0.1:7000", "--allow-extra")
    print(f"exit code {code}: {output[:300]}")
    held, left = target("EXISTS", *keys), target("EXISTS", *own)
    if code == 0 and (held, left) != (len(keys), len(own)):
        return (
            f"the export exited with 0, but Redis has {held} of its {len(keys)} items, "
            f"and {left} of {len(own)} earlier keys"
        )


run(check)

"""Does a spare take the seat of a server with a bad link? Run it as root, in a network of its own:

    HUDDLE=PROGRAM PYTHONPATH=checks:checks/faults:checks/finds unshare --net --pid --fork --mount-proc \
        python3 journal/runs/slow-link-with-a-spare.py follower|flood|lossy
"""

import collections
import os
import random
import sys
import time

from case_rig import main
from hangs import Cluster, Load, address, now, roles

KIND = sys.argv[1]


def case(cluster: Cluster) -> None:
    client, value = cluster.found(3), os.urandom(2000 if KIND == "lossy" else 200_000)
    cluster.start(3)
    servers, small = roles(client, 0), Load(lambda: ("SET", "small", "v"))
    writers, interval = (32, 0.1) if KIND == "flood" else (60, 0.5)
    loads = [Load(lambda: ("SET", f"large{random.randrange(500)}", value), interval) for _ in range(writers)]
    began = small.warm_up()
    if KIND == "lossy":
        for end in "saddr", "daddr":
            cluster.drop(f"ip {end} {address(servers[0])} numgen random mod 100 < 35")
    else:
        cluster.limit_links(32, [servers[1]])
    for _ in range(15):
        since = now()
        time.sleep(10)
        outcomes = sum((collections.Counter(it.outcomes(since)) for it in loads), collections.Counter())
        seats = (client.status() or {"cells": [{}]})["cells"][0].get("servers")
        print(f"{now() - began:.0f} s: {seats}, {dict(outcomes)}, gap {small.longest_gap(since):.1f} s", flush=True)


main(case, Cluster)

#!/usr/bin/env python3
"""Reads of hot keys fail or take seconds if other servers can't reach their sound owner, though the gateway does.

With `--dead`, two of its servers are killed instead. Reads should then fail at once, but go on taking seconds.
`--control` reads keys of that cell that aren't hot.
"""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from case_rig import CONTROL, connect, run, status
from hot_keys import Cluster

DEAD = "--dead" in sys.argv
HOT, OTHER = [f"{{a}}{n}" for n in range(3)], [f"{{a}}other{n}" for n in range(3)]


def test():
    cluster = Cluster(30)
    client = cluster.client
    cluster.crowd(2, "MSET", *(word for key in HOT + OTHER for word in (key, 1)))
    cluster.heat(HOT)
    time.sleep(1.5)
    owner = client("HUDDLE.LOCATE", HOT[0])[0]
    own = next(it["servers"] for it in status(client)["cells"] if it["id"] == owner)
    if not DEAD:
        sides = own, [n for n in range(30) if n not in own]
        groups = [",".join(str(cluster.servers[n].group) for n in it) for it in sides]
        ports = [",".join(str(cluster.data_port(n) + 1) for n in it) for it in sides]
        rules = "".join(f"meta skgid {{ {groups[n]} }} tcp dport {{ {ports[1 - n]} }} drop;" for n in (0, 1))
        subprocess.run(
            ["nft", f"add table ip cut {{ chain out {{ type filter hook output priority 0; {rules} }}; }}"], check=True
        )
    else:
        cluster.kill(*(cluster.servers[n] for n in own[:2]))
    # The first reads of a dead cell may take their whole deadline.
    first, reads = time.monotonic() + (3.5 if DEAD else 0), []

    def read(own_client):
        while (began := time.monotonic()) < first + 3:
            reply = own_client("MGET", *(OTHER if CONTROL else HOT))
            reads.extend([(time.monotonic() - began, reply)] * (began > first))
            time.sleep(0.03)

    with ThreadPoolExecutor(12) as pool:
        list(pool.map(read, [connect(cluster.port()) for _ in range(12)]))
    slow, failed = sum(it[0] > 0.6 for it in reads), [it[1] for it in reads if not isinstance(it[1], list)]
    is_wrong = 2 * slow > len(reads) if DEAD else slow or failed
    return is_wrong, f"of {len(reads)} reads, {slow} took over 0.6 s, and {len(failed)} failed: {failed[:1]}"


run(test)

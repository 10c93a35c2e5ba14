#!/usr/bin/env python3
"""With no fault, a drain loses confirmed new keys of a large {tag}, and leaves their transactions in halves.

Cell 0 of three holds 50,000 keys of one tag. While it is drained, four clients send MSETs that each create 40 keys of
the tag and 10 others. A new gateway reads what was confirmed, at once and after the drain. Promises B1, B15 and X1.
--control: the tag is in cell 2, which decides those commits, and so never holds a prepared share.
"""

import threading
import time

from backup_cluster import Cluster
from case_rig import CONTROL, Refused, run, until
from rig import within

KEYS, HOME = 50_000, 2 if CONTROL else 0


def check():
    cluster = Cluster(9, "--move-budget=3000000")
    client = cluster.client()
    tag = next(it for it in (f"{{shop{n}}}" for n in range(99)) if client("HUDDLE.LOCATE", it) == [HOME])

    def name(n):
        return f"{tag}:visitor:{n:0>200}"

    client.many(
        (("MSET", *[it for n in range(at, at + 2000) for it in (name(n), "v")]) for at in range(0, KEYS, 2000)), step=2
    )
    confirmed, over = [], threading.Event()

    def work(writer):
        own, n = cluster.client(), 0
        while not over.wait(0.01):
            n += 1
            keys = [name(f"{writer}:{n}:{i}") for i in range(40)] + [f"other:{writer}:{n}:{i}" for i in range(10)]
            try:
                own("MSET", *[it for key in keys for it in (key, "v")])
                confirmed.extend(keys)
            except Refused:
                pass

    threads = [threading.Thread(target=work, args=(it,), daemon=True) for it in "abcd"]
    code, said = cluster.tool("admin", "drain", HOME)
    assert code == 0, said
    for thread in threads:
        thread.start()
    time.sleep(10)
    over.set()
    for thread in threads:
        thread.join()

    def absent(gateway):
        cluster.start_gateway(gateway)
        until("the new gateway serves", lambda: cluster.client(gateway)("GET", name(0)))
        fresh = cluster.client(gateway)
        batches = (confirmed[at : at + 1000] for at in range(0, len(confirmed), 1000))
        return sum(until("keys can be read", lambda it=it: fresh("MGET", *it)).count(None) for it in batches)

    def is_drained():
        return all(it["stage"] != "draining" for it in cluster.status()["cells"])

    first, has_ended, last = absent(1), within(60, is_drained), absent(2)
    return first or last, (
        f"of {len(confirmed)} confirmed keys, {first} were absent at once, and {last} in the end; "
        f"the drain has ended: {has_ended}"
    )


run(check)

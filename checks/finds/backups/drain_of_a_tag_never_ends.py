#!/usr/bin/env python3
"""A drain is accepted and never ends, if no single cell has room for all the names of one {tag}.

Four cells of 4 MB are each 60% full, so all fits in 90% of three. One holds 40,000 tiny keys of one tag, and is
drained. Promise P15 says that this ends. The bug shows if the cell hardly shrinks for 40 s.
--control: the same cell holds as many keys and bytes under 200 tags.
"""

import time

from backup_cluster import Cluster
from case_rig import CONTROL, run


def check():
    cluster = Cluster(12, "--capacity=4MB")
    client = cluster.client()

    def at(cell, keys):
        return [
            key
            for key, found in zip(keys, client.many(("HUDDLE.LOCATE", it) for it in keys), strict=False)
            if found == [cell]
        ]

    tags = at(3, [f"{{{n:04}}}" for n in range(2000)])[: 200 if CONTROL else 1]

    def name(n):
        return f"{tags[n % len(tags)]}:visitor:{n:024}"

    client.many(
        (
            ("MSET", *[it for n in range(first, first + 500) for it in (name(n), "v")])
            for first in range(0, 40_000, 500)
        ),
        step=2,
    )
    for cell in range(3):
        client.many((("SET", it, "x" * 40_000) for it in at(cell, [f"page:{n}" for n in range(400)])[:60]), step=10)
    time.sleep(2)

    def sizes():
        return {it["id"]: it["bytes"] for it in cluster.status()["cells"]}

    assert sum(sizes().values()) < 0.9 * 3 * 4e6
    code, said = cluster.tool("admin", "drain", 3)
    assert code == 0, said
    least, since = 4e6, time.monotonic()
    while 3 in (now := sizes()):
        if now[3] < least - 20_000:
            least, since = now[3], time.monotonic()
        if time.monotonic() - since > 40:
            return (
                "the drain has stood still for 40 s, "
                f"and the verdict is {cluster.status()['verdict']}. The cells hold {now}"
            )
        time.sleep(0.5)


run(check)

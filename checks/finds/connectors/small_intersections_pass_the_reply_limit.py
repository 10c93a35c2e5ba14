#!/usr/bin/env python3
"""Pipelined reads with under 1 KB of replies are no snapshot, if they intersect 80 sets of 1 MB (X4, N7, G19).

Each SINTERCARD fetches its whole sets, which count as replies. A writer repeats MSET a i b i, and the reads are GET a,
80 SINTERCARDs and GET b, in one packet. With --multi they are a transaction, which is refused. The control has 20.
"""

import itertools
import sys
import threading

from case_rig import CONTROL, main
from rig import Client


def case(cluster):
    cluster.found(6)
    client = cluster.gateway(range(6), "--threads", 4)  # the default from four cores on
    assert client("SADD", "popular", *[f"{i:0100}" for i in range(10_000)]) == 10_000
    tags = [f"tag{i}" for i in range(20 if CONTROL else 80)]
    assert client("SADD", "mine", f"{1:0100}") == 1 and all(client("COPY", "popular", it) == 1 for it in tags)
    reads = [["GET", "a"], *[["SINTERCARD", 2, "mine", it] for it in tags], ["GET", "b"]]
    if "--multi" in sys.argv:
        reply = client.pipeline([["MULTI"], *reads, ["EXEC"]])[-1]
        return not isinstance(reply, list), reply
    writer = Client(client.port)
    threading.excepthook = lambda _: None
    threading.Thread(target=lambda: [writer("MSET", "a", i, "b", i) for i in itertools.count()], daemon=True).start()
    replies = [client.pipeline(reads) for _ in range(10)]
    pairs = [(int(it[0]), int(it[-1])) for it in replies if isinstance(it[0], bytes) and isinstance(it[-1], bytes)]
    assert pairs, replies[-1]
    return any(a != b for a, b in pairs), f"a and b, which are always written together: {pairs}"


main(case)

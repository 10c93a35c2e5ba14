#!/usr/bin/env python3
"""A pipeline of 14 reads, whose replies take about 110 bytes, sees half of an MSET.

It is GET a, twelve LPOS on one list of 50,000 job ids, and GET b, in one packet. Another client runs MSET a N b N.
The control has four LPOS.
"""

import multiprocessing
import time

from edgerig import Conn, Err, case


def write():
    client = Conn(6400)
    for n in range(1, 10**9):
        client("MSET", "a", n, "b", n)
        time.sleep(0.02)


def judge(rig, is_control):
    assert rig.h("RPUSH", "queue", *[f"job:{n}" for n in range(50000)]) == 50000
    assert rig.h("MSET", "a", 0, "b", 0) == "OK"
    writer = multiprocessing.Process(target=write, daemon=True)
    writer.start()
    places = [["LPOS", "queue", f"job:{49999 - n}"] for n in range(4 if is_control else 12)]
    pairs, end = [], time.time() + 10
    while time.time() < end:
        replies = rig.h.pipe([["GET", "a"], *places, ["GET", "b"]])
        pairs.append((replies[0], replies[-1]))
    writer.kill()
    assert int(rig.h("GET", "a")) > 10
    torn = [it for it in pairs if it[0] != it[1] and not any(isinstance(reply, Err) for reply in it)]
    return not torn, f"{len(torn)} of {len(pairs)} pipelines saw a and b differ {torn[:2]}"


case(judge, 3)

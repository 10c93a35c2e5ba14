#!/usr/bin/env python3
"""A pipeline of 14 reads, whose replies take about 110 bytes, sees half of an MSET.

It is GET a, twelve LPOS on one list of 50,000 job ids, and GET b, in one packet. Another client runs MSET a N b N.
The control has four LPOS.
"""

import multiprocessing
import time

from case_rig import AT_END, CONTROL, connect, pair, run
from harness.client import Error


def write():
    client = connect(6400)
    for n in range(1, 10**9):
        client("MSET", "a", n, "b", n)
        time.sleep(0.02)


def check():
    huddle, _ = pair(3)
    assert huddle("RPUSH", "queue", *[f"job:{n}" for n in range(50000)]) == 50000
    assert huddle("MSET", "a", 0, "b", 0) == "OK"
    writer = multiprocessing.Process(target=write, daemon=True)
    writer.start()
    AT_END.callback(writer.kill)
    places = [["LPOS", "queue", f"job:{49999 - n}"] for n in range(4 if CONTROL else 12)]
    pairs, end = [], time.time() + 10
    while time.time() < end:
        replies = huddle.pipeline([["GET", "a"], *places, ["GET", "b"]])
        pairs.append((replies[0], replies[-1]))
    writer.kill()
    assert int(huddle("GET", "a")) > 10
    torn = [it for it in pairs if it[0] != it[1] and not any(isinstance(reply, Error) for reply in it)]
    return torn, f"{len(torn)} of {len(pairs)} pipelines saw a and b differ {torn[:2]}"


run(check)

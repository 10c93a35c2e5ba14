#!/usr/bin/env python3
"""A client that makes up scripts, and calls each by its text and then by its digest, pushes out another's loaded one.

ioredis calls a defined command so. With `--control` both calls send the text.
"""

import hashlib

import case_rig


def case(cluster):
    client = cluster.found(3)
    loaded = client("SCRIPT", "LOAD", "return 7")
    for number in range(2000):
        text = f"return {number} --" + "x" * 10_000
        again = ("EVAL", text) if case_rig.CONTROL else ("EVALSHA", hashlib.sha1(text.encode()).hexdigest())
        assert client.pipeline([("EVAL", text, 0), (*again, 0)]) == [number] * 2
    reply = client("EVALSHA", loaded, 0)
    return reply != 7, f"the loaded script gives {reply}"


case_rig.main(case)

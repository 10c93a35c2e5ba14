#!/usr/bin/env python3
"""With no fault, a large MULTI of SET and PUBLISH commits its writes, and then drops most of its messages.

Its client has no timeout. `--control` sends the same 40,000 pairs as 40 transactions.
"""

import time

import case_rig


def case(cluster):
    client, replies, began = cluster.found(3), [], time.monotonic()
    size = 1000 if case_rig.CONTROL else 40_000
    for first in range(0, 40_000, size):
        pairs = [it for i in range(first, first + size) for it in (("SET", f"k{i}", 1), ("PUBLISH", "changed", i))]
        replies += client.pipeline([["MULTI"], *pairs, ["EXEC"]])[-1]
    assert replies[::2] == ["OK"] * 40_000
    dropped = [it for it in replies[1::2] if it != 0]
    return dropped, f"{len(dropped)} of 40,000 messages dropped {dropped[-1:]}, in {time.monotonic() - began:.1f} s"


case_rig.main(case)

#!/usr/bin/env python3
"""A script that passes the limit on one call's arguments gets an error, but its earlier writes stay: here a list is
lost.

The script replaces a list by DEL and RPUSH. The control passes the same limit with 7,990 arguments instead of
9,000.
"""

from case_rig import CONTROL
from clock_lab import bad, run_in_lab

SCRIPT = "redis.call('DEL', KEYS[1]) return redis.call('RPUSH', KEYS[1], unpack(ARGV))"


def case(lab):
    client = lab.found(3)
    assert client("RPUSH", "list", "a", "b", "c") == 3
    reply = client("EVAL", SCRIPT, 1, "list", *range(7990 if CONTROL else 9000))
    print(reply)
    if bad(reply) and (length := client("LLEN", "list")) != 3:
        return f"the script failed with {reply[:45]!r}, and left {length} of the list's 3 elements"


run_in_lab(case)

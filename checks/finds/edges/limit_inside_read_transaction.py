#!/usr/bin/env python3
"""A MULTI that only reads gives one of Huddle's limits as elements of its reply, also for a LINDEX that passes none.

The guide says that the whole EXEC then fails with one error. That, or Redis's reply, passes. The control has two LPOS.
"""

from bystanders import multi
from case_rig import CONTROL, pair, run
from harness.client import Error


def check():
    huddle, redis = pair(3)
    commands = [["LPOS", "queue", 99999 - n] for n in range(2 if CONTROL else 6)] + [["LINDEX", "queue", 0]]
    for store in huddle, redis:
        assert store("RPUSH", "queue", *range(100000)) == 100000
    got, wanted = multi(huddle, commands), multi(redis, commands)
    return got != wanted and not isinstance(got, Error), f"EXEC gave {got}"


run(check)

#!/usr/bin/env python3
"""A MULTI that only reads gives one of Huddle's limits as elements of its reply, also for a LINDEX that passes none.

The guide says that the whole EXEC then fails with one error. That, or Redis's reply, passes. The control has two LPOS.
"""

from edgerig import Err, case


def judge(rig, is_control):
    commands = [["LPOS", "queue", 99999 - n] for n in range(2 if is_control else 6)] + [["LINDEX", "queue", 0]]
    for store in rig.h, rig.r:
        assert store("RPUSH", "queue", *range(100000)) == 100000
    got, wanted = rig.h.multi(commands), rig.r.multi(commands)
    return got == wanted or isinstance(got, Err), f"EXEC gave {got}"


case(judge, 3)

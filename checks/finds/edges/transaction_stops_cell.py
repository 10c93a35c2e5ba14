#!/usr/bin/env python3
"""One MULTI of 45 KB, on 1,000 sets of one member, stops every write of its cell for about half a minute.

Each command is SRANDMEMBER with a count of -450,000, which is within its limit. The transaction itself may be refused.
With --trim it is ZREMRANGEBYSCORE of the oldest third of each of 250 sorted sets of 120,000 members (1 GB) instead.
The control asks for 10 members of each set, or trims 10 of each.
"""

import sys

from bystanders import Bystanders, multi
from case_rig import CONTROL, pair, run


def check():
    huddle, _ = pair(3)
    if "--trim" in sys.argv:
        for first in 0, 60000:
            assert huddle("ZADD", "key0", *[it for n in range(first, first + 60000) for it in (n, n)]) == 60000
        for n in range(1, 250):
            assert huddle("COPY", "key0", f"key{n}") == 1
        commands = [["ZREMRANGEBYSCORE", f"key{n}", "-inf", 10 if CONTROL else 40000] for n in range(250)]
    else:
        assert huddle.pipeline([["SADD", f"key{n}", "a"] for n in range(1000)]) == [1] * 1000
        count = -10 if CONTROL else -450000
        commands = [["INCR", "draws"]] + [["SRANDMEMBER", f"key{n}", count] for n in range(1000)]
    others = Bystanders(["SET", "other", "1"])
    reply = multi(huddle, commands)
    longest, errors = others.end()
    ending = "ran" if isinstance(reply, list) else f"got {reply.split()[0]}"
    seen = (
        f"the transaction {ending}; another client's SET failed "
        f"{len(errors)} times {errors[:1]}, and waited {longest:.1f} s"
    )
    return errors or longest >= 3, seen


run(check)

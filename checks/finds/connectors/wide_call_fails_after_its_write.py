#!/usr/bin/env python3
"""A script whose call has 7,990 arguments fails with "stack overflow", and is left half done. Redis runs all of it.

docs/scripts.md says that a script that passes a limit changes nothing. The control has 7,900 arguments.
"""

from case_rig import CONTROL, main

SCRIPT = """
local items = {}
for i = 1, %d do items[i] = 1 end
redis.call('LPUSH', 'list', unpack(items))
return redis.call('SET', 'done', 1)
"""


def case(cluster):
    client, count = cluster.found(3), 7900 if CONTROL else 7990
    reply = client("EVAL", SCRIPT % count, 0)
    left = client("LLEN", "list"), client("EXISTS", "done")
    return left not in [(0, 0), (count, 1)], f"the script gave {str(reply)[:70]}, and left LLEN and EXISTS at {left}"


main(case)

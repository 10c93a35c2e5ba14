#!/usr/bin/env python3
"""A script's new lock no longer runs from its commit, if the script also renews another lock for as long.

The script looks at one lock's PTTL, renews it, computes for a while, and takes a second lock. In the control the two
times to live differ by a millisecond.
"""

from case_rig import CONTROL
from clock_lab import now, run_in_lab

SCRIPT = """if redis.call('PTTL', KEYS[1]) > 0 then redis.call('PEXPIRE', KEYS[1], ARGV[1]) end
local x = 0 for i = 1, 20000000 do x = x + i end
return redis.call('SET', KEYS[2], 'mine', 'NX', 'PX', 5000)"""


def case(lab):
    client, short = lab.found(3), []
    for turn in range(5):
        assert client("SET", "held", "mine", "PX", 9000) == "OK"
        start = now()
        reply = client("EVAL", SCRIPT, 2, "held", f"new:{turn}", 5001 if CONTROL else 5000)
        assert reply == "OK", reply
        took, lacks = (now() - start) * 1000, 5000 - client("PTTL", f"new:{turn}")
        print(f"the script took {took:.0f} ms, and its new lock lacks {lacks} ms")
        short += [lacks] * (lacks > took * 0.25)
    if len(short) > 2:
        return f"{len(short)} of 5 new locks ran from the script's read, and lacked up to {max(short)} ms"


run_in_lab(case)

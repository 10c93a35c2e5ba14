#!/usr/bin/env python3
"""Scripts that share a key see TIME go back, although only ONE server's clock is wrong, and by only 15 ms.

One client runs a script on keys a and b, and then one on a alone. The leader of b's cell has a clock that is ahead.
With --hour that clock is an hour ahead, and with --cell all of that cell's clocks are 0.4 s ahead. The control has
right clocks.
"""

import sys
import time

from case_rig import CONTROL
from clock_lab import bad, now, run_in_lab

SCRIPT = "local t = redis.call('TIME') for _, k in ipairs(KEYS) do redis.call('INCR', k) end return t"


def case(lab):
    client = lab.found(6, "--placement", "hash", clocks=lambda i: 0)
    (a,), (b,) = lab.keys_of(0, 1), lab.keys_of(1, 1)
    assert client("MSET", a, 0, b, 0) == "OK"
    count, ahead = (3, 0.4) if "--cell" in sys.argv else (1, 3600) if "--hour" in sys.argv else (1, 0.015)
    for server in lab.cell(1)[:count]:
        lab.set_clock(server, 0 if CONTROL else ahead)
    time.sleep(5)

    def seen(*keys):
        reply = client("EVAL", SCRIPT, len(keys), *keys)
        return None if bad(reply) else int(reply[0]) * 1000 + int(reply[1]) / 1000

    end, pairs = now() + 20, []
    while len(pairs) < 200 and now() < end:
        pairs.append((seen(a, b), seen(a)))
    back = [first - second for first, second in pairs if first and second and second < first]
    if back:
        return (
            f"TIME went back in {len(back)} of {len(pairs)} pairs of "
            f"scripts that share a key, by up to {max(back):.1f} ms"
        )


run_in_lab(case)

#!/usr/bin/env python3
"""Commands within every documented limit are refused: reading a long list, a wide HMGET, and filling a list.

Each reply is compared with Redis's. The control has half the sizes.
"""

from case_rig import CONTROL, pair, run
from harness.client import Error


def check():
    huddle, redis = pair(3)
    part, refused = 2 if CONTROL else 1, []

    def both(name, *command):
        got, wanted = huddle(*command), redis(*command)
        assert not isinstance(wanted, Error)
        if got != wanted:
            refused.append(f"{name}: {str(got)[:60]}")

    for first in range(0, 1000000 // part, 100000):
        both("RPUSH", "RPUSH", "ids", *[b"%08d" % n for n in range(first, first + 100000)])
        both("RPUSH", "RPUSH", "digits", *[n % 10 for n in range(100000)])
    assert not refused
    both("LRANGE of 8 MB of ids", "LRANGE", "ids", 0, -1)
    both("LRANGE of 1 MB of digits", "LRANGE", "digits", 0, -1)
    both("LREM there", "LREM", "digits", 0, "x")
    both("HMGET of 3.6 MB of fields", "HMGET", "hash", *[b"%036d" % n for n in range(100000 // part)])
    both("RPUSH of 9,250 elements of 1,800 bytes", "RPUSH", "pages", *[b"x" * 1800] * (9250 // part))
    return refused, f"{len(refused)} of 5 commands differ from Redis: {refused}"


run(check)

#!/usr/bin/env python3
"""Scripts that set no expiry fail beside one on the same keys that can't commit within its own key's life.

With `--many`, 100 clients call that one. With `--control` that life is a minute.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from case_rig import CONTROL, connect, huddle_up, run, until

LATE = """
local time = redis.call('TIME')
redis.call('SET', KEYS[1], 1, 'PXAT', time[1] * 1000 + math.floor(time[2] / 1000) + ARGV[1])
redis.call('GET', KEYS[1])
return redis.call('INCR', KEYS[2])
"""
PLAIN = "return redis.call('INCR', KEYS[2])"
SECONDS = 8
LATE_CLIENTS = 100 if "--many" in sys.argv else 1


def keep_calling(script):
    client, end, replies = connect(6400), time.monotonic() + SECONDS, []
    while time.monotonic() < end:
        replies.append(client("EVAL", script, 2, "{shop}due", "{shop}admitted", 60_000 if CONTROL else 1))
    return replies


def check():
    huddle_up(6)
    until("the cluster serves", lambda: connect(6400)("DEL", *range(40)) == 0)
    with ThreadPoolExecutor(LATE_CLIENTS + 4) as pool:
        plain = list(pool.map(keep_calling, [LATE] * LATE_CLIENTS + [PLAIN] * 4))[LATE_CLIENTS:]
    replies = [it for own in plain for it in own]
    failures = [it for it in replies if not isinstance(it, int)]
    return failures and f"{len(failures)} of {len(replies)} plain calls failed, as with {failures[0]}"


run(check)

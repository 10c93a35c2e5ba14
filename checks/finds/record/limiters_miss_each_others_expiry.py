#!/usr/bin/env python3
"""Calls of a rate limiter fail because they share a commit, though each would succeed alone.

The script reads its key, and then gives it a short life as a time of day. It never finds its own expiry alive, but
the next call in its commit does. With `--control` they come one at a time.
"""

from concurrent.futures import ThreadPoolExecutor

from case_rig import CONTROL, connect, huddle_up, run, until

LIMITER = """
local time = redis.call('TIME')
local now = time[1] * 1000 + math.floor(time[2] / 1000)
local due = math.max(tonumber(redis.call('GET', KEYS[1]) or 0), now) + 1
redis.call('SET', KEYS[1], due, 'PXAT', due)
return redis.call('INCR', KEYS[2])
"""
CALL = "EVAL", LIMITER, 2, "{shop}due", "{shop}admitted"
ROUNDS, AT_ONCE = 5, 4


def check():
    huddle_up(6)
    until("the cluster serves", lambda: connect(6400)("DEL", *range(40)) == 0)
    clients, replies = [connect(6400) for _ in range(AT_ONCE)], []
    with ThreadPoolExecutor(1 if CONTROL else AT_ONCE) as pool:
        for _ in range(ROUNDS):
            replies += pool.map(lambda client: client(*CALL), clients)
    failures = [it for it in replies if not isinstance(it, int)]
    if failures:
        return f"{len(failures)} of {len(replies)} calls failed, as with {failures[0]}"
    return sorted(replies) != list(range(1, len(replies) + 1)), f"the calls gave {replies}"


run(check)

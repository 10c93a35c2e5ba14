"""`import --follow` deletes the only copy of a database when Redis restarts empty or is flushed.

By default, Redis has 100 keys and restarts empty. The control has 101. With --refill, Redis has 5,000 keys, and
restarts empty while a client writes other keys. The control has no such client. With --flush, it is flushed in
place of that restart.
"""

import sys

from case_rig import CONTROL, run
from data_tools import caught_up, finish, follow, huddle, redis


def check():
    cluster, source = huddle(), redis()
    is_refilled = "--refill" in sys.argv or "--flush" in sys.argv
    count = 5000 if is_refilled else 101 if CONTROL else 100
    keys = [f"order:{n}" for n in range(count)]
    source.many(("SET", key, "paid") for key in keys)
    follower = follow()
    assert cluster("DBSIZE") == count
    if "--flush" in sys.argv:
        source("FLUSHALL")
    else:
        source.process.kill()
        source.process.wait()
        source = redis()
    if is_refilled and not CONTROL:
        source.many(("SET", f"page:{n}", "cached") for n in range(count))
    caught_up(follower, passes=2)
    code, output = finish(follower)
    print(f"exit code {code}: {output[:500]}")
    if gone := count - cluster("EXISTS", *keys):
        return f"Redis lost its data, and the import deleted {gone} of Huddle's {count} keys, and exited with {code}"


run(check)

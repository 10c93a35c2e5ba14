#!/usr/bin/env python3
"""A Redis that restarts from an old file still brings deleted keys back, unless this very run has deleted one (E13).

Redis saves, 100 tokens are deleted, and a first `--follow` copies those deletes. It is stopped and started again,
as the guide says. Then Redis crashes. With --first the deletes precede the only run. The control saves after them.
"""

import sys
import time

from case_rig import CONTROL, run
from data_tools import caught_up, finish, follow, huddle, redis, until


def check():
    cluster, source, is_first = huddle(), redis(), "--first" in sys.argv
    keys = [f"token:{n}" for n in range(1000)]
    source.many(("SET", key, "valid") for key in keys)
    source("SAVE")
    earlier = None if is_first else follow()
    assert source("DEL", *keys[:100]) == 100
    if earlier:
        until("the deletes are copied", lambda: cluster("DBSIZE") == 900)
        assert finish(earlier)[0] == 0
    if CONTROL:
        source("SAVE")
    follower = follow() if is_first else follow(7000, "--replace", "--prune")
    assert follower.poll() is None and cluster("EXISTS", *keys) == 900
    source.process.kill()
    source.process.wait()
    redis()
    caught_up(follower, 2)
    time.sleep(1)
    code, output = finish(follower)
    print(f"exit code {code}: {output[-200:]}")
    if back := cluster("EXISTS", *keys[:100]):
        return f"{back} of 100 deleted keys are back in Huddle, and the import exited with {code}"


run(check)

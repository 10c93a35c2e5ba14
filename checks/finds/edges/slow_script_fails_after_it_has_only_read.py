#!/usr/bin/env python3
"""A script takes 0.75 s of CPU, within its limit of 1 s, and then reads a key that it hasn't declared and may write it.

If its last calls have only read, the call that writes runs four times in place of two, and gets `UNAVAILABLE` from a
sound and idle cluster. The control leaves out the calls that only read.
"""

import time

import case_rig

SCRIPT = """
local sum = 0
for i = 1, tonumber(ARGV[1]) do sum = sum + i % 7 end
local name = 'report:' .. redis.call('GET', KEYS[1])
if redis.call('GET', name) == ARGV[2] then return 0 end
redis.call('SET', name, ARGV[2])
return 1
"""
SECONDS = 0.75


def case(cluster):
    gateway = cluster.found(3)
    gateway("MSET", "current", "a", "report:a", "0")

    def time_of(steps):
        began = time.monotonic()
        gateway("EVAL", SCRIPT.partition("local name")[0], 0, steps)
        return time.monotonic() - began

    steps = int(5_000_000 * SECONDS / min(time_of(5_000_000) for _ in range(8)))
    print(f"one run takes {time_of(steps):.2f} s")
    replies = []
    for version in range(1, 6):
        gateway("SET", "report:a", 0)
        assert gateway("EVAL", SCRIPT, 1, "current", 0, "first") == 1
        for _ in range(0 if case_rig.CONTROL else 10):
            assert gateway("EVAL", SCRIPT, 1, "current", 0, "first") == 0
        began = time.monotonic()
        reply = gateway("EVAL", SCRIPT, 1, "current", steps, version)
        replies.append(f"{reply} after {time.monotonic() - began:.1f} s")
    assert not any("ran for over" in it for it in replies), replies
    failures = sum("UNAVAILABLE" in it for it in replies)
    return failures >= 3, f"{failures} of {len(replies)} calls failed: {'; '.join(replies)}"


case_rig.main(case)

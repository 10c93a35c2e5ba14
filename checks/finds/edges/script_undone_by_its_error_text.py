#!/usr/bin/env python3
"""A script whose own error has the words "stack overflow" or "not enough memory" is undone, even if it catches that.

So is one that catches cjson's refusal of a string that begins with 0x. Replies and writes are compared with Redis's.
The control has other words.
"""

from case_rig import CONTROL, pair, run
from harness.client import Error

SCRIPTS = [
    ("error(ARGV[1])", "stack overflow", "the stack is full"),
    ("return select(2, pcall(error, ARGV[1]))", "job 7: not enough memory", "job 7: no disk"),
    ("return pcall(cjson.decode, ARGV[1]) and 'JSON' or 'text'", "0xygen", "oxygen"),
]


def check():
    huddle, redis = pair(3)
    wrong = []
    for script, *words in SCRIPTS:
        ends = []
        for store in huddle, redis:
            store("DEL", "calls")
            reply = store("EVAL", f"redis.call('INCR', KEYS[1]) {script}", 1, "calls", words[CONTROL])
            ends.append((reply.split(" script: ")[0] if isinstance(reply, Error) else reply, store("GET", "calls")))
        if ends[0] != ends[1]:
            wrong.append(f"{ends[0][0][:50]!r} and calls={ends[0][1]}, where Redis has {ends[1]}")
    return wrong, f"{len(wrong)} of 3 scripts differ: {'; '.join(wrong)}"


run(check)

#!/usr/bin/env python3
"""A script whose own error has the words "stack overflow" or "not enough memory" is undone, even if it catches that.

So is one that catches cjson's refusal of a string that begins with 0x. Replies and writes are compared with Redis's.
The control has other words.
"""

from edgerig import Err, case

SCRIPTS = [
    ("error(ARGV[1])", "stack overflow", "the stack is full"),
    ("return select(2, pcall(error, ARGV[1]))", "job 7: not enough memory", "job 7: no disk"),
    ("return pcall(cjson.decode, ARGV[1]) and 'JSON' or 'text'", "0xygen", "oxygen"),
]


def judge(rig, is_control):
    wrong = []
    for script, *words in SCRIPTS:
        ends = []
        for store in rig.h, rig.r:
            store("DEL", "calls")
            reply = store("EVAL", f"redis.call('INCR', KEYS[1]) {script}", 1, "calls", words[is_control])
            ends.append((reply.split(" script: ")[0] if isinstance(reply, Err) else reply, store("GET", "calls")))
        if ends[0] != ends[1]:
            wrong.append(f"{ends[0][0][:50]!r} and calls={ends[0][1]}, where Redis has {ends[1]}")
    return not wrong, f"{len(wrong)} of 3 scripts differ: {'; '.join(wrong)}"


case(judge, 3)

#!/usr/bin/env python3
"""Scripts that share a key see TIME out of order, if one names that key after a busy counter. No fault, and one clock.

Two clients raise a counter. Two run a script that reads it, works for some milliseconds, and adds to the queue that
the counter names. Eight add to a queue that they declare. Each entry is its script's TIME, so every queue must be in
order. In the control the counter stands still.
"""

import multiprocessing
import random
import time

from case_rig import CONTROL, main, ok
from rig import Client

QUEUES = [f"queue:{n}" for n in range(16)]
STAMP = "local t = redis.call('TIME') return redis.call('RPUSH', queue, t[1] .. string.format('%06d', t[2]) .. ARGV[1])"
WORK = "local sum = 0 for i = 1, 1000000 do sum = sum + i end "
DEAL = "local queue = 'queue:' .. redis.call('GET', KEYS[1]) % 16 " + WORK + STAMP
ADD = "local queue = KEYS[1] " + STAMP
COMMANDS = {
    "count": lambda: ("INCR", "other" if CONTROL else "turn"),
    "deal": lambda: ("EVAL", DEAL, 1, "turn", "d"),
    "add": lambda: ("EVAL", ADD, 1, random.choice(QUEUES), "a"),
}


def work(port, role, end):
    client = Client(port)
    random.seed()
    while time.time() < end:
        client(*COMMANDS[role]())


def case(cluster):
    client = cluster.found(9)
    ok(client, "SET", "turn", 0)
    for _ in range(8):
        roles, end = ["count"] * 2 + ["deal"] * 2 + ["add"] * 8, time.time() + 10
        workers = [multiprocessing.Process(target=work, args=(client.port, role, end), daemon=True) for role in roles]
        for step in "start", "join":
            for worker in workers:
                getattr(worker, step)()
        lists = [client("LRANGE", queue, 0, -1) for queue in QUEUES]
        back = [
            int(a[:-1]) - int(b[:-1])
            for it in lists
            for a, b in zip(it, it[1:], strict=False)
            if int(b[:-1]) < int(a[:-1])
        ]
        if back:
            break
    dealt = sum(entry.endswith(b"d") for it in lists for entry in it)
    return back, (
        f"{len(back)} of {sum(map(len, lists))} scripts ({dealt} of them by the counter) saw an earlier TIME "
        f"than the one before on their key, by up to {max(back, default=0) / 1000} ms"
    )


main(case)

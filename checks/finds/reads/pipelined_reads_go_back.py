#!/usr/bin/env python3
"""While one cell is busy, a later read of a pipeline gives an older value of a counter than an earlier read.

The earlier one waits for that cell's window, and the later one needs only another cell. The control has no busy cell.
"""

import contextlib
import random
import threading
import time

from case_rig import CONTROL, connect, huddle_up, ok, run, until

PIPELINES = 80


def repeat(words, rest):
    with contextlib.suppress(OSError):
        client = connect(6400)
        while True:
            client(*words)
            time.sleep(rest)


def check():
    huddle_up(6, "--threads", 1, "--gateway-arg=--threads=1")
    until("the cluster serves", lambda: connect(6400)("DEL", *range(40)) == 0)
    client = connect(6400)
    calm, busy = (next(f"{{{n}}}" for n in range(999) if client("HUDDLE.LOCATE", f"{{{n}}}") == [at]) for at in (0, 1))
    counter, bitmap, items = f"{calm}counter", f"{busy}bitmap", [f"{busy}item:{n}" for n in range(5000)]
    ok(client, "MSET", counter, 0, *[word for key in items for word in (key, "x")])
    ok(client, "SET", bitmap, "x" * 4_000_000)
    for job in [(("INCR", counter), 0.02)] + [(("BITCOUNT", bitmap), 0)] * (0 if CONTROL else 100):
        threading.Thread(target=repeat, args=job, daemon=True).start()

    def page(verb):
        return [verb, counter, *random.sample(items, 100)]

    def fetches():
        replies = client.pipeline([page("HUDDLE.FETCH"), page("HUDDLE.FETCH"), ["HUDDLE.FETCH", counter]])
        return [reply[1] for reply in replies if isinstance(reply, list)]

    def mgets():
        replies = client.pipeline([page("MGET"), ["HUDDLE.LAST"], ["MGET", counter]])
        return [reply for reply in replies if isinstance(reply, list)]

    compared, falls, seen, end = 0, [], set(), time.monotonic() + 60
    while (compared < PIPELINES or len(seen) < PIPELINES) and time.monotonic() < end:
        for form in fetches, mgets:
            counts = [int(values[0]) for values in form()]
            compared += len(counts) > 1
            seen.update(counts)
            falls += [counts] * (counts != sorted(counts))
    assert compared > 0 and len(seen) > 1, "nothing could be compared"
    return falls, f"the counter fell in {len(falls)} of {compared} pipelines {falls[:3]}"


run(check)

#!/usr/bin/env python3
"""While one cell is down, transactions that publish fail on keys of the sound cell too.

Four clients keep trying MULTI, EVAL, PUBLISH, EXEC on keys of the dead cell. Another sends MULTI, SET, PUBLISH, EXEC
on a key of its own in the sound one. With --shared there is no script: each of the four also reads the sound client's
key. --control leaves the four out.
"""

import contextlib
import signal
import sys
import threading
import time

from case_rig import CONTROL, connect, huddle_up, ok, run, until


def case():
    up = huddle_up(6, "--placement", "hash", "--gateways", 2)
    client = until("it listens", lambda: connect(6400))
    keys = [f"key{it}" for it in range(60)]
    ok(client, "MSET", *(word for key in keys for word in (key, 1)))
    cells = client("HUDDLE.LOCATE", *keys)
    sound, dead = ([key for key, it in zip(keys, cells, strict=True) if it == cell] for cell in (0, 1))

    def publish(own, *commands):
        return own.pipeline([("MULTI",), *commands, ("PUBLISH", "news", 1), ("EXEC",)])[-1]

    def keep_trying(key):
        own = connect(6401)
        script = [("EVAL", "return redis.call('INCR', KEYS[1])", 1, key)]
        with contextlib.suppress(OSError):
            while True:
                publish(own, *([("INCR", key), ("GET", sound[0])] if "--shared" in sys.argv else script))
                time.sleep(0.1)

    for key in [] if CONTROL else dead[:4]:
        threading.Thread(target=keep_trying, args=(key,), daemon=True).start()
    time.sleep(1)
    [it.send(signal.SIGKILL) for it in up.servers[3:5]]
    end, waits, errors = time.time() + 25, [], []
    while (began := time.time()) < end:
        reply = publish(client, ("SET", sound[0], 1))
        waits.append(time.time() - began)
        errors += [reply] * isinstance(reply, str)
        time.sleep(0.05)
    slow = sum(it > 1.5 for it in waits)
    seen = f"of {len(waits)} in 25 s, {slow} took over 1.5 s and {len(errors)} failed: {set(errors)}"
    return bool(errors) or slow > 3, seen


run(case)

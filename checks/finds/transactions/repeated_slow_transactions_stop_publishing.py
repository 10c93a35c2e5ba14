#!/usr/bin/env python3
"""One user fails others' transactions that publish, for as long as it likes, by repeating a slow one.

It has the manual's rules, and sends `MULTI`, `EVAL_RO`, some seconds of `SCAN`s, `PUBLISH` and `EXEC` in a loop, on
three connections. Each ends at its deadline, but holds its turn until then. Another client, on another gateway and
other keys, sends `MULTI`, `INCR`, `PUBLISH` and `EXEC`. With `--control` the user's transactions have no `PUBLISH`.
"""

import contextlib
import threading
import time

from case_rig import CONTROL, connect, huddle_up, ok, run, set_all, until

CONNECTIONS = 3


def hog(scans):
    messages = [] if CONTROL else [("PUBLISH", "carts", "seen")]
    with contextlib.suppress(OSError):
        user = connect(6400, 200)
        assert user("AUTH", "shop", "secret") == "OK"
        while True:
            user.pipeline([("MULTI",), ("EVAL_RO", "return 1", 0), *scans, *messages, ("EXEC",)])


def publish(client):
    return client.pipeline([("MULTI",), ("INCR", "orders"), ("PUBLISH", "orders", "new"), ("EXEC",)])[-1]


def check():
    huddle_up(3, "--gateways", 2)
    for port in 6400, 6401:
        until("the cluster serves", lambda port=port: connect(port)("DEL", *range(40)) == 0)
    operator, other = connect(6400), connect(6401)
    set_all(operator, [f"k{it}" for it in range(10000)], 1)
    scan, began = ("SCAN", 0, "MATCH", "none", "COUNT", 8000), time.monotonic()
    operator.pipeline([scan] * 20)
    count = int(8 * 20 / (time.monotonic() - began))
    ok(operator, "ACL", "SETUSER", "shop", "on", ">secret", "~cart:*", "&carts", "+@all", "-@dangerous")
    assert publish(other) == [1, 0]
    for _ in range(CONNECTIONS):
        threading.Thread(target=hog, args=([scan] * count,), daemon=True).start()
        time.sleep(0.7)
    end, replies = time.monotonic() + 24, []
    while (began := time.monotonic()) < end:
        replies.append((publish(other), time.monotonic() - began))
        time.sleep(0.1)
    errors = [it for it, _ in replies if not isinstance(it, list)]
    return len(errors) > 1, (
        f"in 24 s, {len(errors)} of the other client's {len(replies)} transactions failed, "
        f"and the slowest took {max(it for _, it in replies):.1f} s: {errors[:1]}"
    )


run(check)

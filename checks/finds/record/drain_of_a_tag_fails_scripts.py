#!/usr/bin/env python3
"""With no fault, a drain of a cell with a large {tag} makes scripts on its keys wait for seconds, and fail.

A cell holds 100,000 keys of one tag, with names of 200 bytes. While it is drained, three clients, each with its own
gateway, run one script 50 times a second. It reads TIME, and counts in three keys of the tag, which are named after
the current 5 s, and in one key of another cell. Promises O20 and X8 say that none waits over 2 s, or fails.
`--control`: the 100,000 keys have a thousand tags.
"""

import threading
import time

from case_rig import CONTROL
from clock_lab import bad, now, run_in_lab

KEYS = 100_000
SCRIPT = "redis.call('TIME') for i = 1, #KEYS do redis.call('INCR', KEYS[i]) end"


def case(lab):
    client, seen, over = lab.found(9, "--threads", 1, gateways=3), [], threading.Event()
    for at in range(0, KEYS, 1000):
        names = (f"{{shop{n % 1000 if CONTROL else 0:03}}}:{n:0190}" for n in range(at, at + 1000))
        assert client("MSET", *[it for name in names for it in (name, "v")]) == "OK"
    home = client("HUDDLE.LOCATE", "{shop000}")[0]
    (other,) = lab.keys_of((home + 1) % 3, 1)

    def work(own):
        while not over.wait(0.02):
            began = now()
            reply = own("EVAL", SCRIPT, 4, *[f"{{shop000}}:{began // 5:.0f}:{it}" for it in "abc"], other)
            seen.append((now() - began, reply))

    threads = [threading.Thread(target=work, args=[lab.client(n)], daemon=True) for n in range(3)]
    for thread in threads:
        thread.start()
    time.sleep(6)
    before = max(took for took, _ in seen)
    assert client("HUDDLE.ADMIN", "DRAIN", home) == "OK"
    time.sleep(20)
    over.set()
    for thread in threads:
        thread.join()
    failed, longest = [reply for _, reply in seen if bad(reply)], max(took for took, _ in seen)
    text = f"{len(failed)} scripts failed, and the longest took {longest:.2f} s ({before:.2f} s before the drain)"
    return bool(failed) or longest > 2, f"{text} {failed[:1]}"


run_in_lab(case)

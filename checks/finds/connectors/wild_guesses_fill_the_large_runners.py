#!/usr/bin/env python3
"""Scripts that take microseconds on their real keys get UNAVAILABLE, and so does a bystander that needs 16 MiB.

The script lists ten slots, in steps that it reads from an undeclared key. Its guess finds no such key, and so fills a
table for ever. Repeated on the two large runners, such guesses fill both. `--control` declares the key.
"""

import collections
import threading
import time

import case_rig
from rig import Client, Error

SLOTS = """local slots, at, step = {}, 0, tonumber(redis.call('GET', 'step')) or 0
while at < 100 do slots[#slots + 1] = 'slot:' .. #slots; at = at + step end
return #slots"""
LARGE = "local all = {} for i = 1, 16 do all[i] = string.rep('x', 1e6) .. i end return #all"


def case(cluster):
    client, counts, wrong = cluster.found(3), collections.Counter(), []
    assert client("SET", "step", 10) == "OK"
    end = time.monotonic() + 12

    def call(name, script, *keys):
        own = Client(client.port)
        while time.monotonic() < end:
            reply = own("EVAL", script, len(keys), *keys)
            counts[name, isinstance(reply, int)] += 1
            if reply != {"slots": 10, "large": 16}[name] and not isinstance(reply, Error):
                wrong.append((name, reply))
            time.sleep(0.02)

    loads = [("slots", SLOTS, f"own{i}", *["step"] * case_rig.CONTROL) for i in range(32)] + [("large", LARGE, "other")]
    threads = [threading.Thread(target=call, args=it) for it in loads]
    [it.start() for it in threads]
    [it.join() for it in threads]
    assert not wrong, f"wrong counts: {wrong[:3]}"
    seen = ", ".join(f"{it}: {counts[it, True]} passed and {counts[it, False]} failed" for it in ("slots", "large"))
    return counts["slots", False] + counts["large", False] > 0, seen


case_rig.main(case)

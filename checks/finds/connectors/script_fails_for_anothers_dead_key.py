#!/usr/bin/env python3
"""Beside a dead cell, scripts that use only sound keys fail for other clients' scripts (P29, G6).

All clients run one script, which declares a counter in a sound cell, and reads the key that its argument names. Eight
name a key of a cell that has lost two servers, and four a sound key. With --control, the eight declare their key too.
"""

import collections
import threading
import time

from case_rig import CONTROL, main
from rig import Client, Error

SCRIPT = "redis.call('GET', ARGV[1]) return redis.call('INCR', KEYS[1])"


def case(cluster):
    first = cluster.found(6)
    (counter, sound), (dead,) = first.keys_of(0, 2, 2), first.keys_of(1, 1, 2)
    cluster.stop(3, 4)
    time.sleep(5)
    assert first("GET", dead).startswith("UNAVAILABLE")
    outcomes, waits, end = collections.Counter(), [], time.monotonic() + 15

    def repeat(key):
        client, declared = Client(first.port), [counter, key] if CONTROL and key == dead else [counter]
        while (began := time.monotonic()) < end:
            reply = client("EVAL", SCRIPT, len(declared), *declared, key)
            if key == sound:
                outcomes[reply if isinstance(reply, Error) else "OK"] += 1
                waits.append(time.monotonic() - began)
            time.sleep(0.01)

    threads = [threading.Thread(target=repeat, args=(key,)) for key in [dead] * 8 + [sound] * 4]
    for it in threads:
        it.start()
    for it in threads:
        it.join()
    return set(outcomes) != {"OK"}, f"scripts on sound keys: {dict(outcomes)}, the slowest in {max(waits):.1f} s"


main(case)

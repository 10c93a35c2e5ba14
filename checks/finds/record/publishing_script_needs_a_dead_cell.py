#!/usr/bin/env python3
"""When a cell dies, transactions that publish fail for others whose script reads an undeclared key there (P29).

Each runs a script that declares a counter and reads the key that its argument names, and publishes. Eight clients name
a key of the cell that loses two servers, and four a sound key. The messages must come in the counter's order.
With --control, all name the sound key.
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
    subscriber, counts, outcomes = Client(first.port), {}, collections.Counter()
    assert subscriber("SUBSCRIBE", "news")[2] == 1
    cluster.stop(3, 4)
    end = time.monotonic() + 10

    def repeat(number, key):
        client = Client(first.port)
        while (began := time.monotonic()) < end:
            name = f"{number}:{began}"
            commands = ("MULTI",), ("EVAL", SCRIPT, 1, counter, key), ("PUBLISH", "news", name), ("EXEC",)
            reply = client.pipeline(commands)[-1]
            if key == sound:
                outcomes[reply if isinstance(reply, Error) else "OK"] += 1
            if not isinstance(reply, Error):
                counts[name.encode()] = reply[0]
            time.sleep(0.01)

    keys = [sound if CONTROL else dead] * 8 + [sound] * 4
    threads = [threading.Thread(target=repeat, args=it) for it in enumerate(keys)]
    for it in threads:
        it.start()
    for it in threads:
        it.join()
    first("PUBLISH", "news", "end")
    heard = [counts.get(it) for it in iter(lambda: subscriber.read()[2], b"end")]
    in_order = heard == sorted(counts.values())
    return set(outcomes) != {"OK"} or not in_order, f"on sound keys: {dict(outcomes)}; in order: {in_order}"


main(case)

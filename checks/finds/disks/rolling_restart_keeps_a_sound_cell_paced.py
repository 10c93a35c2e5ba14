#!/usr/bin/env python3
"""In a rolling restart with no slow server, a cell writes at a slow follower's pace until the stopped server is back.

Every sync takes 20 ms. 300 clients each write 1 MB about every 11 s, which any two servers can take. One follower
is restarted, and the other gets SIGTERM once that is ready. Promise O6 says that no write fails. Only writes that begin
4 to 20 s after its exit count. `--control` waits 8 s before the second stop.
"""

import collections
import contextlib
import os
import random
import signal
import threading
import time

from case_rig import CONTROL, connect, main
from harness.shim import SLOW
from rig import is_ready, roles, with_shims, within

VALUE = os.urandom(1_000_000)


def write(port, number, seen):
    client = connect(port)
    time.sleep(number * 11 / 300)
    with contextlib.suppress(OSError):
        while True:
            began = time.monotonic()
            seen.append((began, str(client("SET", f"large{number}", VALUE)).split()[0]))
            time.sleep(max(0, began + random.uniform(10.5, 11.5) - time.monotonic()))


def case(cluster):
    shims, seen = with_shims(cluster, slow_ms=20), []
    client = cluster.found(3)
    for shim in shims:
        shim.set_syncs(SLOW)
    _, first, second = roles(client, 0)
    for number in range(300):
        threading.Thread(target=write, args=(client.port, number, seen), daemon=True).start()

    def stay_down(server, seconds):
        cluster.stop(server, how=signal.SIGTERM)
        ended = time.monotonic()
        time.sleep(seconds)
        return dict(collections.Counter(reply for at, reply in seen if at > ended + 4))

    before = stay_down(first, 10)
    cluster.start(first)
    time.sleep(0.5)
    assert within(60, lambda: is_ready(client, first)) and set(before) == {"OK"}, before
    time.sleep(8 if CONTROL else 0)
    after = stay_down(second, 20)
    return set(after) != {"OK"}, f"writes got {before} without the first follower, and {after} without the second"


main(case)

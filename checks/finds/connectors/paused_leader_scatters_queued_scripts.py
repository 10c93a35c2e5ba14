#!/usr/bin/env python3
"""One paused server makes scripts on a busy key fail, also after its cell has a new leader (X8).

600 clients run a script that declares one counter, and sets an undeclared key of another cell. Syncs take 5 ms. That
cell's leader is paused. With --control, nothing is.
"""

import collections
import signal
import threading
import time

import rig
from case_rig import CONTROL, main
from harness.shim import SLOW
from rig import Client, Error

SCRIPT = "local id = redis.call('INCR', KEYS[1]) redis.call('SET', ARGV[1], id) return id"


def case(cluster):
    for shim in rig.with_shims(cluster, 5):
        shim.set_syncs(SLOW)
    first = cluster.found(6)
    (counter,), keys = first.keys_of(0, 1, 2), first.keys_of(1, 600, 2)
    leader = cluster.processes[rig.roles(first, 1)[0]]
    outcomes, waits, end = [], [], time.monotonic() + 12

    def repeat(client, key):
        while (began := time.monotonic()) < end:
            reply = client("EVAL", SCRIPT, 1, counter, key)
            outcomes.append(reply.split()[0] if isinstance(reply, Error) else "OK")
            waits.append(time.monotonic() - began)
            time.sleep(0.02)

    threads = [threading.Thread(target=repeat, args=(Client(first.port), key)) for key in keys]
    for it in threads:
        it.start()
    time.sleep(3)
    if not CONTROL:
        leader.send_signal(signal.SIGSTOP)
    for it in threads:
        it.join()
    return set(outcomes) != {"OK"}, f"{dict(collections.Counter(outcomes))}, the slowest in {max(waits):.1f} s"


main(case)

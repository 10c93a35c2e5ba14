#!/usr/bin/env python3
"""After a fault, a transaction has committed without its PUBLISH, and its subscriber isn't closed (X7, E9, E15).

Writers repeat MULTI, RPUSH log N, PUBLISH news N, EXEC. Both followers of the key's cell, which doesn't host the
coordinator, are paused for 5 s. One EXEC gets UNKNOWN, which promises all or nothing. Its RPUSH takes effect, and its
message is never sent. The subscriber, on another gateway, hears those before and after it, and stays open.
With --gateway, the writers' gateway is killed instead, up to 5 times. The guide says that a transaction that loses its
turn by a fault has its subscribers closed. With --control, there is no fault.
"""

import contextlib
import itertools
import signal
import sys
import threading
import time

from case_rig import CONTROL, main
from rig import Client, roles


def case(cluster):
    first = cluster.found(6)
    (key,), subscriber, numbers = first.keys_of(1, 1, 2), Client(first.port), itertools.count()
    assert subscriber("SUBSCRIBE", "news") == [b"subscribe", b"news", 1]

    def write(writer, done):
        with contextlib.suppress(OSError):
            while not done.is_set():
                it = next(numbers)
                writer.pipeline([("MULTI",), ("RPUSH", key, it), ("PUBLISH", "news", it), ("EXEC",)])

    for _ in range(5 if "--gateway" in sys.argv else 2):
        port, done = cluster.gateway(range(6)).port, threading.Event()
        writers = [threading.Thread(target=write, args=(Client(port), done)) for _ in range(2)]
        for it in writers:
            it.start()
        time.sleep(1.5)
        if "--gateway" in sys.argv and not CONTROL:
            cluster.stop(f"gateway-{cluster.gateways}")
        elif not CONTROL:
            followers = roles(first, 1)[1:]
            for how, seconds in (signal.SIGSTOP, 5), (signal.SIGCONT, 3):
                for it in followers:
                    cluster.processes[it].send_signal(how)
                time.sleep(seconds)
        done.set()
        for it in writers:
            it.join()
    time.sleep(5)
    committed, heard = first("LRANGE", key, 0, -1), set()
    try:
        first("PUBLISH", "news", "end")
        while b"end" not in heard:
            heard.add(subscriber.read()[2])
    except OSError:
        return False, "the subscriber was closed"
    missed = [int(it) for it in committed if it not in heard]
    return bool(missed), f"of {len(committed)} commits, the open subscriber never got the messages of {missed}"


main(case)

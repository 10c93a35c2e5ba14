#!/usr/bin/env python3
"""Beside a cell that has just died, scripts on sound keys still fail while scripts that need it keep arriving.

All scripts declare one counter. Forty also read an undeclared key of the dead cell, one beginning every 75 ms.
In the control, those all begin at once. With `--second`, they first read a sound key. With `--publish`, every script
is in a transaction that publishes.
"""

import collections
import signal
import sys
import threading
import time

import rig
from case_rig import CONTROL, main

SCRIPT = "for _, key in ipairs(ARGV) do redis.call('get', key) end return redis.call('incr', KEYS[1])"


def case(cluster):
    admin = cluster.found(9, "--move-budget", 0)
    last = max(range(3), key=lambda cell: min(rig.roles(admin, cell)))
    (counter, sound), dead = admin.keys_of((last + 1) % 3, 2, 3), admin.keys_of(last, 60, 3)
    for server in rig.roles(admin, last)[:2]:
        cluster.processes[server].send_signal(signal.SIGSTOP)
    time.sleep(1)
    ends, waits, end = collections.Counter(), [], time.monotonic() + 6

    def work(number):
        client, is_sound = rig.Client(admin.port), number % 3 == 0
        keys = [] if is_sound else [sound] * ("--second" in sys.argv) + [dead[number]]
        time.sleep(0 if CONTROL else number / 20)
        while (began := time.monotonic()) < end:
            commands = [("EVAL", SCRIPT, 1, counter, *keys)]
            if "--publish" in sys.argv:
                commands = [("MULTI",), *commands, ("PUBLISH", "news", 1), ("EXEC",)]
            reply = client.pipeline(commands)[-1]
            if is_sound:
                ends[reply.split()[0] if isinstance(reply, rig.Error) else "ok"] += 1
                waits.append((time.monotonic() - began, began + 6 - end))
            time.sleep(0.1)

    threads = [threading.Thread(target=work, args=(number,)) for number in range(60)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return set(ends) != {
        "ok"
    }, f"on sound keys: {dict(ends)}, one waited {max(waits)[0]:.1f} s from second {max(waits)[1]:.1f}"


main(case)

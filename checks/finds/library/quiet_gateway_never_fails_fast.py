#!/usr/bin/env python3
"""On a quiet gateway, queries for a dead cell keep taking their whole deadline, and hold up a shared connection's
others.

Two servers of a cell are killed. One connection, as a Node client's, sends 25 GETs a second for a sound cell, and
two a second for the dead one. From 6 s on, those should fail at once. The control sends ten times as many GETs for
the sound cell.
"""

import queue
import statistics
import threading
import time

import rig
from case_rig import CONTROL, main


def case(cluster):
    shared = cluster.found(9)
    (page,), (doomed,) = shared.keys_of(0, 1, 3), shared.keys_of(1, 1, 3)
    shared.fill([page, doomed], "tea")
    cluster.stop(*rig.roles(shared, 1)[1:])
    sent, began, waits = queue.Queue(), time.monotonic(), {page: [], doomed: []}

    def send():
        doomed_at = began
        while (now := time.monotonic()) < began + 24:
            key, doomed_at = (doomed, now + 0.5) if now >= doomed_at else (page, doomed_at)
            sent.put((key, now))
            shared.send_all([["GET", key]])
            time.sleep(0.004 if CONTROL else 0.04)
        sent.put(None)

    threading.Thread(target=send, daemon=True).start()
    for key, sent_at in iter(sent.get, None):
        shared.read()
        if sent_at - began > 6:
            waits[key].append(time.monotonic() - sent_at)
    sound, dead = (statistics.median(waits[key]) for key in (page, doomed))
    return (
        sound > 0.5,
        f"at the median, {len(waits[page])} GETs of a sound cell took {sound:.3f} s, "
        f"and those of the dead cell {dead:.3f} s",
    )


main(case)

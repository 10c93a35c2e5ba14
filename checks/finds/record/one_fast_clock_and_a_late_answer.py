#!/usr/bin/env python3
"""ONE wrong clock deletes keys seconds early, and a held lock is taken again, when a follower has paused for a moment.

The leader's clock is an hour ahead, and the other two are right. A follower is paused for 1.9 s, a few times. Locks
that end 0.1 s apart are read throughout. The control has the same wrong clock, and no pause. --right has the pauses
alone.
"""

import signal
import sys
import threading
import time

from case_rig import CONTROL
from clock_lab import bad, run_in_lab


def case(lab):
    client = lab.found(3, clocks=lambda i: 0)
    leader, follower, _ = lab.cell(0)
    first = int(time.time() * 1000) + 3000
    ends = {f"lock{i}": first + 100 * i for i in range(400)}
    assert set(client.pipeline([("SET", key, "mine", "NX", "PXAT", end) for key, end in ends.items()])) == {"OK"}
    lab.set_clock(leader, 0 if "--right" in sys.argv else 3600)
    time.sleep(3)

    def pauses():
        for _ in range(8):
            CONTROL or follower.send(signal.SIGSTOP)
            time.sleep(1.9)
            follower.send(signal.SIGCONT)
            time.sleep(0.85)

    thread, earliest, taken = threading.Thread(target=pauses), 0, 0
    thread.start()
    while thread.is_alive():
        values = client("MGET", *ends)
        for key, value in [] if bad(values) else list(zip(ends, values, strict=False)):
            if value is None and (end := ends.pop(key) / 1000) > time.time() + 0.25:
                earliest = max(earliest, end - time.time())
                taken += client("SET", key, "another's", "NX") == "OK" and time.time() < end - 0.25
        time.sleep(0.02)
    if earliest:
        return (
            f"keys were deleted up to {earliest:.2f} s early, "
            f"and {taken} locks were taken again over 0.25 s before their end"
        )


run_in_lab(case)

#!/usr/bin/env python3
"""One server's monotonic clock runs 1.85% slow, and every time of day is right. Keys of 300 ms go over 10 ms early.

Each cell has one such server: in two cells the first, and in the others the second and third. In the control all
clocks run right.
"""

import threading
import time
from pathlib import Path

from case_rig import CONTROL, FOLDER, run
from clock_lab import Lab, now
from fleet import Fleet
from harness.shim import Lag, Shim


class SlowLab(Lab):
    def start(self, n):
        rate = 0.9815 if n in (0, 4, 8, 9) and not CONTROL else 1
        return Fleet.start(self, n, environment=Shim(Path(FOLDER, f"{n}.shim"), Lag(0), rate).environment)


def case(lab):
    lab.found(12, "--threads", 1)
    keys, lives = [key for cell in range(4) for key in lab.keys_of(cell, 3)], []
    end = now() + 15

    def work(key):
        client = lab.client()
        time.sleep(keys.index(key) % 3 / 10)
        while (start := now()) < end:
            if client("SET", key, 1, "PX", 300) == "OK":
                time.sleep(0.24)
                while client("GET", key) is not None:
                    time.sleep(0.002)
                lives.append(round((now() - start) * 1000))

    threads = [threading.Thread(target=work, args=[key]) for key in keys]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    early = sum(life < 290 for life in lives)
    return early, f"{early} of {len(lives)} keys went over 10 ms early, and the shortest life was {min(lives)} ms"


run(lambda: case(SlowLab()))

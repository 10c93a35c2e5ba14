#!/usr/bin/env python3
"""After a cell's three servers restart, as after a power cut, ONE slow clock makes it lose confirmed writes.

One server's clock is a day behind, and the other two are right. All are killed, and start again, the third a little
later. Keys that are then confirmed with a time to live of an hour are gone two seconds later. The control has right
clocks.
"""

import time

from case_rig import CONTROL
from clock_lab import now, run_in_lab


def case(lab):
    client = lab.found(3, clocks=lambda i: 0)
    lab.set_clock(lab.servers[0], 0 if CONTROL else -86400)
    time.sleep(3)
    written, lost, restarts = 0, 0, 0
    for turn in range(6):
        lab.kill(*lab.servers)
        lab.servers[0].start(), lab.servers[1].start()
        time.sleep(0.3 * (turn + 1))
        lab.servers[2].start()
        keys, end = [], now() + 60
        while now() < end:
            if client("SET", key := f"session:{turn}:{len(keys)}", "cart", "EX", 3600) == "OK":
                end = min(end, now() + 3)
                keys.append(key)
            time.sleep(0.01)
        assert keys and lab.healthy()
        time.sleep(1)
        gone = len(keys) - client("EXISTS", *keys)
        print(f"restart {turn}: {gone} of {len(keys)} confirmed keys are gone")
        written, lost, restarts = written + len(keys), lost + gone, restarts + (gone > 0)
    if lost:
        return (
            f"{lost} of {written} confirmed keys with an hour to live "
            f"were gone within seconds, after {restarts} of 6 restarts"
        )


run_in_lab(case)

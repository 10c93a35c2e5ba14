#!/usr/bin/env python3
"""Two servers of one cell are dead. Two of each other cell are paused for 10 s, while the third runs on.

Those cells then have all their servers and disks, and never serve again. --control pauses for 3 s.
--restart kills and restarts them instead. --two-cells has six servers, so only two are paused.
"""

import signal
import sys
import time

from case_rig import CONTROL, main, ok
from rig import roles, within


def case(cluster):
    cells = 2 if "--two-cells" in sys.argv else 3
    client = cluster.found(3 * cells, "--threads", 1)
    (key,) = client.keys_of(0, 1, cells)
    ok(client, "SET", key, "v")
    *sound, dead = (roles(client, cell)[1:] for cell in range(cells))
    away = [server for pair in sound for server in pair]
    cluster.stop(*dead)
    time.sleep(2)
    ok(client, "SET", key, "v")
    if "--restart" in sys.argv:
        cluster.stop(*away)
        time.sleep(3 if CONTROL else 10)
        cluster.start(*away)
    else:
        for number, seconds in (signal.SIGSTOP, 3 if CONTROL else 10), (signal.SIGCONT, 0):
            for server in away:
                cluster.processes[server].send_signal(number)
            time.sleep(seconds)
    serves = within(30, lambda: client("GET", key) == b"v")
    return not serves, f"a key of a cell whose three servers run gives {client('GET', key)!r}"


main(case)

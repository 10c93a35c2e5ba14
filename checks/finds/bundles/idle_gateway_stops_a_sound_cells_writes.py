#!/usr/bin/env python3
"""A healthy gateway that has no clients stops all writes of a sound cell for 4 to 7 s.

A server of cell 3 has a bundle of cell 1's keys. That server, one of its peers and cell 1's leader are paused
together, as when a rack goes silent. Cell 1 elects a leader within a second. A client then writes a key of cell 1
that has no copy. Three further gateways are running and reach every server, but nobody uses them. `--control` has
no such gateways.
"""

import random
import signal
import time

from case_rig import CONTROL, main
from rig import roles

SERVERS, TRIALS = 12, 4


def case(cluster):
    client = cluster.found(SERVERS, "--threads", 1)
    for _ in range(0 if CONTROL else 3):
        assert cluster.gateway(range(3), "--threads", 1)("GET", "warm") is None
    *copied, plain = keys = client.keys_of(1, 11, SERVERS // 3)
    client.fill(keys, "1")
    waits, errors = [], 0
    for _ in range(TRIALS):
        leader, (_, holder, peer) = roles(client, 1)[0], roles(client, 3)
        assert client("HUDDLE.BUNDLE", holder, *copied) == len(copied)
        time.sleep(random.uniform(1, 4))
        for server in leader, holder, peer:
            cluster.processes[server].send_signal(signal.SIGSTOP)
        began = time.monotonic()
        while client("SET", plain, 2) != "OK" and time.monotonic() < began + 30:
            errors += 1
        waits.append(round(time.monotonic() - began, 1))
        for server in leader, holder, peer:
            cluster.processes[server].send_signal(signal.SIGCONT)
        client.wait_for_cells(SERVERS // 3)
    return sorted(waits)[TRIALS // 2] > 3, f"cell 1 took no write for {waits} s, and {errors} SETs failed"


main(case)

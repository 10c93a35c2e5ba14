#!/usr/bin/env python3
"""`INFO` shows an empty keyspace for as long as a cell's former leader is silent, though the cell has a new one.

The gateway first asks the server that last led, and waits 1 s for it. `INFO` gives up after 0.4 s, so the gateway never
learns of the new leader. `--control` kills the server, so that its port refuses at once.
"""

import signal
import time

from case_rig import CONTROL, main
from rig import roles, within


def case(cluster):
    client = cluster.found(3)
    client.fill(range(100), "saved")
    assert within(10, lambda: b"keys=100" in client("INFO", "keyspace"))
    cluster.processes[roles(client, 0)[0]].send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
    time.sleep(3)
    assert client("SET", 0, "again") == "OK"
    if not within(20, lambda: b"keys=100" in client("INFO", "keyspace")):
        return f"after 20 s it still says {client('INFO', 'keyspace')}, and DBSIZE gives {client('DBSIZE')}"


main(case)

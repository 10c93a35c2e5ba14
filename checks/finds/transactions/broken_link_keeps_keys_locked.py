#!/usr/bin/env python3
"""One link is broken, between the leaders of two cells. A gateway dies, and its transactions' keys stay locked.

All six servers run, both cells are healthy, and every other pair of processes can talk. The control leaves the link
whole. With `--stall` the gateway is paused instead of killed. That form must pass too."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import time

import rig
from case_rig import CONTROL, main
from rig import Client, Error

GROUP, WAIT = 61000, int(os.environ.get("WAIT_SECONDS", 20))


def case(cluster):
    launch = cluster.launch

    def launch_in_group(name, process):
        process.group = GROUP + name if isinstance(name, int) else None
        launch(name, process)

    cluster.launch = launch_in_group
    client = cluster.found(6)
    doomed = cluster.gateway(range(6))
    (free, *firsts), (free_too, *seconds) = client.keys_of(0, 17, 2), client.keys_of(1, 17, 2)
    leaders = [rig.roles(client, cell)[0] for cell in (0, 1)]
    if not CONTROL:
        rules = [
            f"meta skgid {GROUP + a} tcp dport {rig.BASE_PORT + 2 * b + 1} drop" for a, b in (leaders, leaders[::-1])
        ]
        table = "table inet cut {{\n chain out {{\n type filter hook output priority 0\n {}\n }}\n}}\n".format(
            "\n".join(rules)
        )
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    replies = []

    def write(a, b):
        with contextlib.suppress(OSError):
            own = Client(doomed.port)
            while True:
                replies.append(own.pipeline([["MULTI"], ["INCR", a], ["INCR", b], ["EXEC"]])[-1])

    for pair in zip(firsts, seconds, strict=False):
        threading.Thread(target=write, args=pair, daemon=True).start()
    time.sleep(3)
    assert sum(isinstance(it, list) for it in replies) > 16
    cluster.processes["gateway-2"].send_signal(signal.SIGSTOP if "--stall" in sys.argv else signal.SIGKILL)
    time.sleep(WAIT)
    assert client("MSET", free, 1, free_too, 1) == "OK"
    health = [cell["health"] for cell in client.status()["cells"]]
    got = client.pipeline([["GET", key] for key in firsts])
    locked = [key for key, it in zip(firsts, got, strict=False) if isinstance(it, Error)]
    saw = f"{WAIT} s after the gateway's end, {len(locked)} of {len(firsts)} keys can't be read; the cells are {health}"
    if locked:
        saw += f"; DEL gives {Client(client.port)('DEL', locked[0])}"
    if not CONTROL:
        subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
    return locked, saw


main(case)

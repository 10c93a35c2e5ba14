#!/usr/bin/env python3
"""The gateway is paused at the end of `verify`, and a cell is given up. It wakes, and answers from its old map.

That is a race, which it doesn't always win. With `--control` it isn't paused, and `verify` goes on after the recovery.
"""

import signal
import threading
import time

import case_rig
from data_tools import proxy

KEYS = [f"order:{i}" for i in range(300)]


def case(cluster):
    client, redis = cluster.found(9), case_rig.redis(cluster)
    client.fill(KEYS, "v")
    redis.fill(KEYS, "v")
    has_scanned, is_held = threading.Event(), threading.Event()

    def hold(data):
        if b"SCAN" in data:
            has_scanned.set()
        elif b"NUMSUB" in data and has_scanned.is_set() and not is_held.is_set():
            verify.send_signal(signal.SIGSTOP)
            is_held.set()

    proxy(7001, 7000, hold)
    verify = case_rig.start_tool(client, "verify", "--from", "redis://127.0.0.1:7001")
    assert is_held.wait(60), case_rig.ended(verify)
    gateway, servers = cluster.processes["gateway-1"], client.status()["cells"][0]["servers"]
    if not case_rig.CONTROL:
        gateway.send_signal(signal.SIGSTOP)
        verify.send_signal(signal.SIGCONT)
    cluster.stop(*servers)
    time.sleep(4)
    assert cluster.recover().cells("lost") == [0]
    time.sleep(2)
    gateway.send_signal(signal.SIGCONT)
    verify.send_signal(signal.SIGCONT)
    code, output = case_rig.ended(verify)
    case_rig.until("all keys are served", lambda: isinstance(client("EXISTS", *KEYS), int))
    missing = len(KEYS) - client("EXISTS", *KEYS)
    return code == 0 and missing, f"{missing} keys are missing, and it exits with {code}: {output[-200:]}"


case_rig.main(case)

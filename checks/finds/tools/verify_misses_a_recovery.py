#!/usr/bin/env python3
"""`verify` has compared all keys when a cell is lost, and the operator recovers. It then exits with 0.

A proxy holds it at its last question to Redis. With `--control` the cell's servers come back on their own disks.
With `--no-gateway` the gateway is gone when `verify` goes on.
"""

import signal
import sys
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
            is_held.set()
            verify.send_signal(signal.SIGSTOP)

    proxy(7001, 7000, hold)
    verify = case_rig.start_tool(client, "verify", "--from", "redis://127.0.0.1:7001")
    assert is_held.wait(60), case_rig.ended(verify)
    servers = client.status()["cells"][0]["servers"]
    cluster.stop(*servers)
    time.sleep(4)
    if case_rig.CONTROL:
        cluster.start(*servers)
    else:
        assert cluster.recover().cells("lost") == [0]
    case_rig.until("all keys are served", lambda: isinstance(client("EXISTS", *KEYS), int))
    missing = len(KEYS) - client("EXISTS", *KEYS)
    if "--no-gateway" in sys.argv:
        cluster.stop("gateway-1")
    verify.send_signal(signal.SIGCONT)
    code, output = case_rig.ended(verify)
    return (code == 0) == (missing > 0), f"{missing} keys are missing, and it exits with {code}: {output[-200:]}"


case_rig.main(case)

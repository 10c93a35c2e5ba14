#!/usr/bin/env python3
"""The gateway is paused at the end of `verify`, and a cell is given up. It wakes, and answers from its old map.

Its packets to and from the servers are lost until 2 s after that, so it can't hear of the recovery first.
With `--control` it isn't paused, and `verify` goes on after the recovery.
"""

import signal
import subprocess
import threading
import time

import case_rig
from data_tools import proxy

KEYS = [f"order:{i}" for i in range(300)]
GROUP = 4242


def cut_off(gateway):
    """Drops what it sends to servers, and what they send on its open connections."""
    lines = subprocess.check_output(["ss", "-tnpH", "state", "established"], text=True).splitlines()
    ports = {it.split()[2].rpartition(":")[2] for it in lines if f"pid={gateway.pid}," in it} - {"7002"}
    rules = (
        "add table inet t; add chain inet t c { type filter hook output priority 0; };"
        f"add rule inet t c meta skgid {GROUP} tcp sport != 7002 drop;"
        f"add rule inet t c tcp dport {{ {', '.join(ports)} }} drop"
    )
    subprocess.run(["nft", rules], check=True)


def case(cluster):
    client, redis = cluster.found(9), case_rig.redis(cluster)
    process = cluster.new_gateway("paused", "127.0.0.1:7002", cluster.seeds(range(9)))
    process.group = GROUP
    cluster.launch("paused", process)
    case_rig.until("it serves", lambda: case_rig.connect(7002)("EXISTS", *KEYS) == 0)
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
    verify = case_rig.start_tool(case_rig.connect(7002), "verify", "--from", "redis://127.0.0.1:7001")
    assert is_held.wait(60), case_rig.ended(verify)
    gateway, servers = cluster.processes["paused"], client.status()["cells"][0]["servers"]
    if not case_rig.CONTROL:
        gateway.send_signal(signal.SIGSTOP)
        cut_off(gateway)
        verify.send_signal(signal.SIGCONT)
    cluster.stop(*servers)
    time.sleep(4)
    assert cluster.recover().cells("lost") == [0]
    time.sleep(2)
    gateway.send_signal(signal.SIGCONT)
    verify.send_signal(signal.SIGCONT)
    time.sleep(2)
    subprocess.run(["nft", "add table inet t; delete table inet t"], check=True)
    code, output = case_rig.ended(verify)
    case_rig.until("all keys are served", lambda: isinstance(client("EXISTS", *KEYS), int))
    missing = len(KEYS) - client("EXISTS", *KEYS)
    return code == 0 and missing, f"{missing} keys are missing, and it exits with {code}: {output[-200:]}"


case_rig.main(case)

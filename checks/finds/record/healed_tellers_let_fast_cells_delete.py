#!/usr/bin/env python3
"""Six of 21 clocks are two hours fast, and their cells are rightly in doubt. They delete a key once a partition HEALS.

The coordinator's three servers are cut off for 12 s, and the key outlasts that. But each has gone on asking itself, so
its count of one vote passes for complete, and replaces the last one. With `--control` they are paused instead.
With `--silent` nothing is cut: five servers with right clocks die, so that six of the 16 clocks that answer are fast.
Add `--restart`, and the coordinator's servers then restart.
"""

import signal
import subprocess
import sys
import time

from case_rig import CONTROL
from clock_lab import run_in_lab, within


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def cut_off(lab, servers):
    ports = ",".join(str(lab.data_port(it.id) + more) for it in servers for more in (0, 1))
    groups = ",".join(str(it.group) for it in servers)
    nft(f"""table inet cut {{ chain out {{ type filter hook output priority 0
        meta skgid {{ {groups} }} drop
        tcp dport {{ {ports} }} drop
        tcp sport {{ {ports} }} drop
    }}; }}""")


def case(lab):
    client = lab.found(21, "--threads", 1, "--placement", "hash", clocks=lambda _: 0)
    (key,) = lab.keys_of(3, 1)
    assert client("SET", key, "cart", "EX", 3600) == "OK"
    fast, hosts = lab.cell(3) + lab.cell(4), [lab.servers[it] for it in lab.coordinators]
    lab.kill(*fast)
    [lab.set_clock(it, 7200) for it in fast]
    [it.start() for it in fast]
    assert lab.healthy()
    time.sleep(3)
    assert client("GET", key) is not None
    during = None
    if "--silent" in sys.argv:
        lab.kill(*[lab.servers[it] for it in (1, 4, 7, 15, 18)[CONTROL:]])
        time.sleep(6)
        if "--restart" in sys.argv:
            time.sleep(6)  # so that their cells have excluded the dead, and go on serving
            lab.kill(*hosts)
            [it.start() for it in hosts]
    else:
        [it.send(signal.SIGSTOP) for it in hosts] if CONTROL else cut_off(lab, hosts)
        time.sleep(12)
        during = client("GET", key)
        [it.send(signal.SIGCONT) for it in hosts] if CONTROL else nft("delete table inet cut")
    time.sleep(10)
    [lab.set_clock(it, 0) for it in fast]
    if not within(15, lambda: client("GET", key) == b"cart"):
        return f"the key went early: {client('GET', key)}. Just before any healing, a read gave {during}"


run_in_lab(case)

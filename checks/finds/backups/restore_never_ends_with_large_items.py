#!/usr/bin/env python3
"""With no fault, a restore of large items fails over links of 200 Mbit, though each item can be written.

A backup has 16 strings of 12 MB. Each process may send 200 Mbit a second, so a SET of one takes about 1.5 s.
--control: the same restore with --connections=1.
"""

import os
import subprocess
import time

from backup_cluster import Cluster
from case_rig import CONTROL, FOLDER, run, until


def shell(command):
    subprocess.run(command, shell=True, check=True)


def check():
    cluster = Cluster(3)
    client, value, path = cluster.client(), os.urandom(12_000_000), f"{FOLDER}/shop.backup"
    for n in range(16):
        client("SET", n, value)
    code, said = cluster.tool("backup", "--to", path)
    assert code == 0, said
    client("FLUSHALL")
    groups = [cluster.base + n for n in range(3)] + [cluster.port()]
    shell("ip link set lo mtu 9000 && tc qdisc add dev lo root handle 1: htb")
    for n in range(len(groups)):
        shell(f"tc class add dev lo parent 1: classid 1:{n + 1} htb rate 200mbit burst 256k cburst 256k quantum 65536")
    rules = "".join(f'meta skgid {it} meta priority set "1:{n + 1}"; ' for n, it in enumerate(groups))
    shell(f"nft 'table ip narrow {{ chain out {{ type filter hook output priority 0; {rules} }}; }}'")
    began = time.monotonic()
    client("SET", "one", value)
    print(f"one SET took {time.monotonic() - began:.1f} s")
    time.sleep(2)
    restore = cluster.begin(
        "restore", "--from", path, f"--gateway=127.0.0.1:{cluster.port()}", *["--connections=1"] * CONTROL
    )
    try:
        code = restore.wait(120)
    except subprocess.TimeoutExpired:
        code = "no end in 120 s"
    print(restore.output())
    if code != 0:
        return f"{code}, with {until('it answers', lambda: [client('EXISTS', *range(16))])} of 16 keys"


run(check)

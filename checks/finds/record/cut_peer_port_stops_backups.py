#!/usr/bin/env python3
"""A backup fails while its gateway can't reach one leader's peer port, though the cell's other servers could serve it.

The gateway's packets to that port are dropped. The control drops those to the data port too, and the leader hands over.
An election that a busy machine causes would hide the bug, so the rule then follows the new leader.
"""

import subprocess

from case_rig import CONTROL, FOLDER
from clock_lab import run_in_lab
from fleet import LAUNCHER

TRIES = 5


def case(lab):
    client = lab.found(9, "--placement", "hash")
    (key,) = lab.keys_of(1, 1)
    assert client("SET", key, 1) == "OK"
    for number in range(TRIES):
        port = lab.data_port(lab.cell(1)[0].id)
        ports = f"{port}, {port + 1}" if CONTROL else port + 1
        rules = (
            "add table inet t; add chain inet t c { type filter hook output priority 0; };"
            f"add rule inet t c meta skgid {lab.port()} tcp dport {{ {ports} }} drop"
        )
        subprocess.run(["nft", rules], check=True)
        words = "--to", f"{FOLDER}/{number}", f"--gateway=127.0.0.1:{lab.port()}", "--retry-for=15"
        backup = LAUNCHER.tool("backup", *words)
        subprocess.run(["nft", "delete table inet t"], check=True)
        if backup.returncode:
            return f"the backup failed: {backup.stderr.strip()[-200:]}"
    return None


run_in_lab(case)

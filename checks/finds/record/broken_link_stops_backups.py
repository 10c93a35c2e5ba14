#!/usr/bin/env python3
"""A gateway that loses its link to one leader can't take a backup, though a write would get through in under 2 s.

The gateway's packets to one server are dropped, and a backup may retry for 20 s. The control sends one SET
to that cell first, for which the leader hands over.
"""

import subprocess
import tempfile

from case_rig import CONTROL, tool
from clock_lab import run_in_lab


def case(lab):
    client = lab.found(9, "--placement", "hash")
    (key,) = lab.keys_of(1, 1)
    assert client("SET", key, 1) == "OK"
    port = lab.data_port(lab.cell(1)[0].id)
    rules = (
        "add table inet t; add chain inet t c { type filter hook output priority 0; };"
        f"add rule inet t c meta skgid {lab.port()} tcp dport {{ {port}, {port + 1} }} drop"
    )
    subprocess.run(["nft", rules], check=True)
    assert not CONTROL or client("SET", key, 2) == "OK"
    with tempfile.TemporaryDirectory() as folder:
        code, said = tool(client, "backup", "--to", f"{folder}/backup", "--retry-for", 20)
    return code != 0, f"the backup exited with {code}: {said[-200:]}"


run_in_lab(case)

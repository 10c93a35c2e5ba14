#!/usr/bin/env python3
"""A gateway that loses its link to one leader can't flush any more, though a write would get through in under 2 s.

The gateway's packets to one server are dropped, and a client repeats FLUSHDB for 12 s. The control sends one SET to
that cell first, for which the leader hands over.
"""

import subprocess

from case_rig import CONTROL
from clock_lab import now, run_in_lab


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
    end, replies = now() + 12, []
    while now() < end and "OK" not in replies:
        replies.append(client("FLUSHDB"))
    return replies != ["OK"], f"{len(replies)} flushes gave {set(replies)}"


run_in_lab(case)

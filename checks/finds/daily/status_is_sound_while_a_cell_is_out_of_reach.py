#!/usr/bin/env python3
"""`huddle status` says "sound" and exits with 0, through a gateway that fails every key of one cell.

A firewall drops calls to the data ports of cell 1. The status asks only peer ports, and ignores what the same gateway
knows from its own failed requests. The control drops calls to that cell's peer ports too, and the status says "down".
"""

import subprocess
import time

import case_rig
import rig
from harness.client import Error


def case(cluster):
    client = cluster.found(9)
    keys = client.keys_of(1, 20, 3)
    case_rig.set_all(client, keys, "v")
    ports = [
        rig.BASE_PORT + 2 * server + peer for server in rig.roles(client, 1) for peer in range(1 + case_rig.CONTROL)
    ]
    rule = f"tcp dport {{ {', '.join(map(str, ports))} }} drop;"
    table = f"table inet wall {{ chain shut {{ type filter hook input priority 0; {rule} }}; }}"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    end = time.monotonic() + 20
    while time.monotonic() < end:
        assert isinstance(client("GET", keys[0]), Error) and isinstance(client("SET", keys[1], "w"), Error)
        time.sleep(0.2)
    status = cluster.tool("status", "--gateway", client.address)
    said = status.stdout.splitlines()[0]
    return (
        status.returncode == 0,
        f"after 20 s in which every read and write of cell 1 failed, the status exits with {status.returncode}: {said}",
    )


case_rig.main(case)

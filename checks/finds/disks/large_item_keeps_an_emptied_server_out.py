#!/usr/bin/env python3
"""An emptied server never catches up over a link of 24 Mbit/s, if its idle cell holds one item of 15 MB.

That item's page takes 5 s. Its receiver gives up a little sooner, and begins the table anew. `--control` has the same
bytes in items of 100 KB.
"""

import random
import subprocess
import time

from case_rig import CONTROL, main
from rig import is_ready, roles, within


def case(cluster):
    client = cluster.found(3)
    # The log must not reach back to its start.
    for _ in range(10):
        client.fill(["filler"], random.randbytes(8_000_000))
    assert client("DEL", "filler") == 1
    client.fill(*((range(150), random.randbytes(100_000)) if CONTROL else (["large"], random.randbytes(15_000_000))))
    emptied = roles(client, 0)[-1]
    cluster.stop(emptied)
    cluster.wipe(emptied)
    assert within(10, lambda: not is_ready(client, emptied))
    rules = (
        "add table inet t; add chain inet t c { type filter hook output priority 0; };"
        f"add rule inet t c tcp dport {cluster.seeds([emptied]).split(':')[1]} meta priority set 1:4 counter"
    )
    subprocess.run(["nft", rules], check=True)
    for command in (
        "ip link set lo mtu 9000",
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:4 htb rate 24mbit quantum 9000",
        "tc qdisc add dev lo parent 1:4 pfifo limit 30",
    ):
        subprocess.run(command.split(), check=True)
    cluster.start(emptied)
    began = time.monotonic()
    has_joined = within(60, lambda: is_ready(client, emptied))
    sent = int(subprocess.check_output(["nft", "list table inet t"], text=True).split("bytes ")[1].split()[0])
    state = "ready" if has_joined else "still not ready"
    return not has_joined, f"{state} after {time.monotonic() - began:.0f} s, in which it was sent {sent / 1e6:.0f} MB"


main(case)

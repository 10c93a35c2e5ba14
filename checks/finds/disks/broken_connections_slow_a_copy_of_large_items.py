#!/usr/bin/env python3
"""An emptied server takes many times as long to catch up if its connections break now and then, and items are large.

Its link takes 200 Mbit/s, so 25 items of 12 MB need 12 s. Its connections are reset every 4 s. A page that is lost
isn't sent again for 11 s, and at first the transfer is given up sooner than that. `--control` resets nothing.
"""

import random
import subprocess
import threading
import time

from case_rig import CONTROL, main
from rig import is_ready, roles, within


def nft(words):
    subprocess.run(["nft", words], check=True)


def keep_resetting(port):
    while not CONTROL:
        time.sleep(4)
        nft(f"add rule inet t resets tcp dport {port} reject with tcp reset")
        time.sleep(0.05)
        nft("flush chain inet t resets")


def case(cluster):
    client, value = cluster.found(3), random.randbytes(12_000_000)
    for key in range(25):
        client.fill([key], value)
    emptied = roles(client, 0)[-1]
    cluster.stop(emptied)
    cluster.wipe(emptied)
    assert within(10, lambda: not is_ready(client, emptied))
    port = cluster.seeds([emptied]).split(":")[1]
    nft("add table inet t")
    for chain in "c", "resets":
        nft(f"add chain inet t {chain} {{ type filter hook output priority 0; }}")
    nft(f"add rule inet t c tcp dport {port} meta priority set 1:4")
    for command in (
        "ip link set lo mtu 9000",
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:4 htb rate 200mbit quantum 9000",
        "tc qdisc add dev lo parent 1:4 pfifo limit 100",
    ):
        subprocess.run(command.split(), check=True)
    cluster.start(emptied)
    began = time.monotonic()
    threading.Thread(target=keep_resetting, args=(port,), daemon=True).start()
    has_joined = within(60, lambda: is_ready(client, emptied))
    return not has_joined, f"{'ready' if has_joined else 'still not ready'} after {time.monotonic() - began:.0f} s"


main(case)

#!/usr/bin/env python3
"""An emptied server takes many times as long to catch up if its connections break now and then, and items are large.

Its link takes 200 Mbit/s, so 25 items of 12 MB need 12 s. Its connections are reset every 4 s. A page that is lost
isn't sent again for 11 s, and at first the transfer is given up sooner than that. `--control` resets nothing.
"""

import json
import random
import signal
import subprocess
import threading
import time

from case_rig import CONTROL, main
from rig import is_ready, roles, within


def nft(words):
    subprocess.run(["nft", words], check=True)


def counted(name):
    listed = json.loads(subprocess.check_output(["nft", "--json", f"list counter inet t {name}"]))
    return listed["nftables"][-1]["counter"]


def keep_resetting(port):
    while not CONTROL:
        time.sleep(4)
        nft(f"add rule inet t resets tcp dport {port} counter name broken reject with tcp reset")
        time.sleep(0.05)
        nft("flush chain inet t resets")


def case(cluster):
    client, value = cluster.found(3), random.randbytes(12_000_000)
    # Pages use the connection to the emptied server's port only if their source has a lower id.
    if roles(client, 0)[0] == 2:
        cluster.stop(2, how=signal.SIGTERM)
        assert within(20, lambda: client.status() and roles(client, 0)[0] != 2 and not is_ready(client, 2))
        cluster.start(2)
        client.wait_for_cells(1)
    for key in range(25):
        client.fill([key], value)
    emptied = 2
    cluster.stop(emptied)
    cluster.wipe(emptied)
    assert within(10, lambda: not is_ready(client, emptied))
    port = cluster.seeds([emptied]).split(":")[1]
    nft("add table inet t")
    for chain in "c", "resets":
        nft(f"add chain inet t {chain} {{ type filter hook output priority 0; }}")
    for counter in "slowed", "broken":
        nft(f"add counter inet t {counter}")
    nft(f"add rule inet t c tcp dport {port} meta priority set 1:4 counter name slowed")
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
    slowed, broken = counted("slowed")["bytes"], counted("broken")["packets"]
    assert not has_joined or slowed > 25 * len(value), f"only {slowed} bytes took the slow link"
    assert CONTROL or broken, "no connection was reset"
    return not has_joined, f"{'ready' if has_joined else 'still not ready'} after {time.monotonic() - began:.0f} s"


main(case)

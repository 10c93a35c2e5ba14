#!/usr/bin/env python3
"""A transaction commits without its PUBLISH, and a subscriber on another gateway stays open.

One gateway's packets to the coordinator's leader are dropped for some seconds. Its transaction gets no turn, and
must not commit. If it does, then once the link is back, the subscriber gets the next message, with a gap before it.
With `--dies`, the gateway is killed before that. `--control` drops nothing.
"""

import subprocess
import sys
import time

from case_rig import CONTROL
from clock_lab import run_in_lab, within


def case(lab):
    client = lab.found(9, "--placement", "hash", gateways=2)
    (key,), subscriber = lab.keys_of(1, 1), lab.client(1, 10)
    assert subscriber("SUBSCRIBE", "news")[0] == b"subscribe"

    def publish(number):
        return client.pipeline([("MULTI",), ("RPUSH", key, number), ("PUBLISH", "news", number), ("EXEC",)])[-1]

    assert publish(1) == [1, 1]
    (hub,) = [it for it in lab.servers if it.log.read_text().rpartition("leads_coordinator=")[2].startswith("true")]
    port = lab.data_port(hub.id) + 1
    rules = (
        "add table inet t; add chain inet t c { type filter hook output priority 0; };"
        f"add rule inet t c meta skgid {lab.port()} tcp dport {1 if CONTROL else port} drop"
    )
    subprocess.run(["nft", rules], check=True)
    time.sleep(8)
    second = publish(2)
    is_refused = isinstance(second, str) and second.startswith("UNAVAILABLE") and not CONTROL
    assert is_refused or second[0] == 2, second
    if "--dies" in sys.argv:
        lab.kill(lab.gateways[0])
        client = lab.client(1)
    subprocess.run(["nft", "delete table inet t"], check=True)
    assert within(30, lambda: client("PUBLISH", "other", 0) == 0)
    time.sleep(2)
    assert isinstance(publish(3), list)
    saved = client("LRANGE", key, 0, -1)
    if is_refused and b"2" in saved:
        return f"the second EXEC gave {second}, and took effect"
    heard = []
    try:
        while heard[-1:] != [b"3"]:
            heard.append(subscriber.read()[2])
    except ConnectionError:
        return False, f"the subscriber was closed after {heard}"
    return heard != saved, f"the second EXEC gave {second}; the subscriber stayed open, and heard {heard} of {saved}"


run_in_lab(case)

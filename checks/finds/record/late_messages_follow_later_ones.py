#!/usr/bin/env python3
"""One pipeline's messages reach an open subscriber out of order (X5).

For 4.5 s, one gateway's packets to the coordinator's leader are delayed by 9 s. None is lost. A client pipelines four
`PUBLISH`es. The first end as UNKNOWN, and the gateway sends the others on a new link. The old link's then arrive, and
are delivered last. `--control` delays the packets by 0.3 s.
"""

import subprocess
import sys
import time
from pathlib import Path

import harness
from case_rig import CONTROL, spawn
from clock_lab import run_in_lab
from harness.namespaces import nft


def case(lab):
    client, subscriber = lab.found(3, gateways=2), lab.client(1)
    assert subscriber("SUBSCRIBE", "price")[0] == b"subscribe" and client("PUBLISH", "price", 0) == 1
    (hub,) = [it for it in lab.servers if it.log.read_text().rpartition("leads_coordinator=")[2].startswith("true")]
    delayer = Path(harness.__file__).parent.parent / "independent-audit/delay.py"
    assert spawn(sys.executable, delayer, 7, 0.3 if CONTROL else 9, stdin=subprocess.PIPE).stdout.readline()
    nft(
        "add table ip t; add chain ip t c { type route hook output priority 0; };"
        f"add rule ip t c meta skgid {lab.port()} tcp dport {lab.data_port(hub.id) + 1} meta mark set 7"
    )
    client.send_all([("PUBLISH", "price", number) for number in range(1, 5)])
    time.sleep(4.5)
    nft("delete table ip t")
    replies = [str(client.read())[:7] for _ in range(4)]
    time.sleep(10)
    assert client("PUBLISH", "price", 5) in (0, 1)
    heard = []
    try:
        while heard[-1:] != [5]:
            heard.append(int(subscriber.read()[2]))
    except ConnectionError:
        pass
    return heard != sorted(heard), f"the replies were {replies}, and the subscriber heard {heard}"


run_in_lab(case)

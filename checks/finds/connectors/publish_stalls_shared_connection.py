#!/usr/bin/env python3
"""Without the coordinator's leader, every PUBLISH waits 3 s, so a shared connection's reads of sound cells fall behind
without bound (P30).

For 10 s, one connection sends 20 GETs and 2 PUBLISHes a second, as a Node process does. The coordinator is down,
and the key's cell is sound. With --link, which must pass too, every server runs, and the gateway only loses its
packets to one of them: the coordinator's leader. With --control, the PUBLISHes go on another connection. It needs
nft for --link.
"""

import subprocess
import sys
import threading
import time
from pathlib import Path

from case_rig import CONTROL, main, ok
from rig import Client, within

GROUP = 4242


def case(cluster):
    admin = cluster.found(9)
    gateway = cluster.new_gateway("second", "127.0.0.1:20070", cluster.seeds(range(9)))
    gateway.group = GROUP
    cluster.launch("second", gateway)
    time.sleep(2)
    shared = Client(20070)
    publisher = Client(20070) if CONTROL else shared
    sound = next(it["id"] for it in admin.status()["cells"] if not {0, 1} & set(it["servers"]))
    key = admin.keys_of(sound, 1, 3)[0]
    ok(shared, "SET", key, "v")
    assert shared("PUBLISH", "news", "x") == 0
    if "--link" in sys.argv:
        logs = [Path(f"{cluster.folder}/{it}.log").read_text() for it in range(3)]
        port = 20000 + 2 * [it.rpartition("leads_coordinator=")[2].startswith("true") for it in logs].index(True)
        rule = f"meta skgid {GROUP} tcp dport {{ {port}, {port + 1} }} drop"
        table = f"table inet cut {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    else:
        cluster.stop(0, 1)
    time.sleep(6)
    assert shared("GET", key) == b"v"
    sent, waits = [], []

    def receive():
        for place in range(10**6):
            reply = shared.read()
            if sent[place][0] == "GET" and reply == b"v":
                waits.append(time.monotonic() - sent[place][1])

    threading.excepthook = lambda _: None
    threading.Thread(target=receive, daemon=True).start()
    for i in range(200):
        for client, words in [(publisher, ("PUBLISH", "news", i))] * (i % 10 == 0) + [(shared, ("GET", key))]:
            sent.extend([(words[0], time.monotonic())] * (client is shared))
            client.send_all([words])
        time.sleep(0.05)
    within(15, lambda: len(waits) == 200)
    longest = max(waits, default=0)
    return (
        len(waits) < 200 or longest > 8,
        f"{200 - len(waits)} of 200 GETs had no value 15 s after the last was sent; "
        f"the others took up to {longest:.3f} s",
    )


main(case)

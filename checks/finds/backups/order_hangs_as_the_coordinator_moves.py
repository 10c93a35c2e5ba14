#!/usr/bin/env python3
"""With no fault, a command gets no reply for 15 s if the coordinator's leader loses its seat meanwhile.

Clients repeat ACL SETUSER while the cell that hosts the coordinator is drained. G7 promises some reply within 4 s.
--control: the other cell is drained.
"""

import threading
import time

from backup_cluster import Cluster
from case_rig import CONTROL, run, until


def check():
    cluster = Cluster(6)
    waits, over = [], threading.Event()

    def work(n):
        own = cluster.client()
        while not over.wait(0.01 * n):
            began = time.monotonic()
            reply = own.many([("ACL", "SETUSER", f"user{n}", "off")], raises=False)[0]
            waits.append((time.monotonic() - began, str(reply)))

    threads = [threading.Thread(target=work, args=(n,), daemon=True) for n in range(6)]
    for thread in threads:
        thread.start()
    time.sleep(1)
    code, said = cluster.tool("admin", "drain", 1 if CONTROL else 0)
    assert code == 0, said
    until("the drain ends", lambda: len(cluster.status()["cells"]) == 1)
    over.set()
    for thread in threads:
        thread.join()
    seconds, reply = max(waits)
    if seconds > 4:
        return f"a command waited {seconds:.1f} s for: {reply}"


run(check)

#!/usr/bin/env python3
"""A cell confirms one write and is killed at once. Its three folders are put back as they were before that write.

With --all the other cell is killed too, two seconds later, and with --hung its syncs hang until then.
--control puts no folder back.
"""

import shutil
import signal
import sys
import time

from case_rig import CONTROL, main, ok
from harness.shim import HANG, WORK
from rig import roles, with_shims, within


def case(cluster):
    shims = with_shims(cluster)[:3] if "--hung" in sys.argv else []
    client = cluster.found(6, "--threads", 1)
    (key,) = client.keys_of(1, 1, 2)
    ok(client, "SET", key, "old")
    others, servers = roles(client, 0), roles(client, 1)
    time.sleep(2)
    for server in servers:
        cluster.processes[server].send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    for server in servers:
        shutil.copytree(cluster.data(server), f"{cluster.folder}/copy-{server}")
    for server in servers:
        cluster.processes[server].send_signal(signal.SIGCONT)
    for shim in shims:
        shim.set_syncs(HANG)
    ok(client, "SET", key, "new")
    cluster.stop(*servers)
    if "--all" in sys.argv:
        time.sleep(2)
        cluster.stop(*others)
        for shim in shims:
            shim.set_syncs(WORK)
        cluster.start(*others)
    for server in [] if CONTROL else servers:
        shutil.rmtree(cluster.data(server))
        shutil.move(f"{cluster.folder}/copy-{server}", cluster.data(server))
    cluster.start(*servers)
    if CONTROL:
        return not within(30, lambda: client("GET", key) == b"new"), f"the key gives {client('GET', key)!r}"
    return within(10, lambda: client("GET", key) == b"old"), f"the key gives {client('GET', key)!r}"


main(case)

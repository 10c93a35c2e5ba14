#!/usr/bin/env python3
"""In a cluster that was once recovered, a spare that restarts while it copies a cell is stuck for good.

Six servers in two zones are recovered, with every cell whole. A spare then starts in a third zone, so it is to get
a seat in a cell, and gets one in the coordinator. It is restarted once during its copy. It never copies again,
though the status says that it does. Nor does it take the seat of a server of the other cell that dies. The control
has no recovery.
"""

import glob
import signal
import time

from case_rig import CONTROL, wait_for_mend
from harness import shim
from rig import with_shims, within
from zones import run_in_groups

SPARE = 6


def case(cluster):
    shims = with_shims(cluster, slow_ms=100)
    cluster.options = ["--founders", 6, "--replace-after", 10]
    for server in range(6):
        cluster.start(server, extra=["--domain", "ab"[server % 2]])
    cluster.tool("init", "--seeds", cluster.seeds(range(3))).check_returncode()
    client = cluster.gateway(range(6))
    client.wait_for_cells(2)
    client.fill([f"k{i}" for i in range(2500)], "v" * 100_000)
    if not CONTROL:
        assert cluster.recover().losses() == ([], [])
        wait_for_mend(client)

    def status(field):
        return (client.status() or {"cells": [], "coordinator": {"servers": []}})[field]

    def has_seat():
        return any(SPARE in cell["servers"] for cell in status("cells"))

    # Slow syncs stand for a cell that takes some seconds to copy.
    shims[SPARE].set_syncs(shim.SLOW)
    cluster.start(SPARE, extra=["--domain", "c"])
    assert within(40, lambda: glob.glob(f"{cluster.data(SPARE)}/cell-*") and SPARE in status("coordinator")["servers"])
    cluster.stop(SPARE, how=signal.SIGKILL)
    assert not has_seat(), "the copy ended too soon"
    shims[SPARE].set_syncs(shim.WORK)
    cluster.start(SPARE, extra=["--domain", "c"])
    began = time.monotonic()
    if within(30, has_seat):
        return print(f"The spare had its seat after {time.monotonic() - began:.1f} s.")

    other = next(cell for cell in status("cells") if not cell["succession"])
    cluster.stop(other["servers"][0])
    is_replaced = within(30, has_seat)
    print(cluster.admin(client, "replace", other["servers"][0]).stderr)
    print(cluster.tool("status", "--gateway", client.address).stdout)
    if not is_replaced:
        return "60 s after its restart the spare has no seat, though a server has been dead for 3 times --replace-after"
    return "30 s after its restart the spare had no seat"


run_in_groups(case)

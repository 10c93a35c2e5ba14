#!/usr/bin/env python3
"""A recovery deletes items that a WHOLE cell owns and serves, because the cell that they came from is lost.

Keys move from cell 2 to cell 1. Cell 2 is cut off from the other servers while it syncs the Release, so cell 1 owns
the items but doesn't get the Settle. `HUDDLE.LOCATE` names cell 1, and reads succeed. Then cell 2's machines are
lost, and the plan says that cell 1 loses nothing. The control mends the link before the loss.
"""

import time

from case_rig import CONTROL, wait_for_mend
from harness import shim
from rig import Client, roles, with_shims, within
from zones import firewall, marks, run_in_groups

SOURCE, TARGET = 2, 1


def case(cluster):
    shims, source = with_shims(cluster), {6, 7, 8}
    firewall(*marks(source, range(9), has_gateways=False))
    client = cluster.found(9)
    keys = client.keys_of(SOURCE, 40, 3)
    client.fill(keys, "saved")
    assert set(roles(client, SOURCE)) == source
    time.sleep(2)

    for server in source:
        shims[server].set_syncs(shim.HANG)
    mover = Client(client.port)
    mover.send_all([("HUDDLE.MOVE", TARGET, *keys)])
    time.sleep(0.5)
    firewall(*marks(source, range(9), has_gateways=False), "ct mark 1 drop")
    for server in source:
        shims[server].set_syncs(shim.WORK)
    assert within(10, lambda: set(client("HUDDLE.LOCATE", *keys)) == {TARGET}), "the keys didn't move"
    assert client("MGET", *keys) == [b"saved"] * len(keys)
    if CONTROL:
        firewall()
        mover.read()
    time.sleep(1)

    cluster.stop(*source)
    print("With the source dead, the first key reads as", client("GET", keys[0]))
    plan = cluster.recover()
    print(plan.text)
    assert plan.cells("lost") == [SOURCE]
    wait_for_mend(client)
    assert within(20, lambda: isinstance(client("EXISTS", *keys), int))
    gone = client("MGET", *keys).count(None)
    if gone and "cells 0, 1: nothing is lost." in plan.text:
        return f"{gone} of {len(keys)} keys that the whole cell {TARGET} owned are gone"


run_in_groups(case)

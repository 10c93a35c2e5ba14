#!/usr/bin/env python3
"""After an interrupted recovery is repeated, the servers that took the first charter never rejoin.

Three cells have a server in each of three zones. One zone, where the tool runs, is cut off as a plan is committed. The
operator runs the tool again outside it, and it calls every cell whole. Then the link returns. In the control the first
commit reaches no server at all.

With `--one-cell` the zone is one whole cell, which the second plan gives up. Then the zone's gateway never follows, and
no new gateway serves, wherever it is started.
"""

import sys
import time

from case_rig import CONTROL, wait_for_mend
from harness.recovering import NoPlanError
from rig import is_ready, within
from zones import firewall, marks, recover_while_cut_off, run_in_groups, zone_gateway

ONE_CELL = "--one-cell" in sys.argv
ALL, ZONE = range(9), [0, 1, 2] if ONE_CELL else [2, 5, 8]


def case(cluster):
    firewall(*marks(ZONE, ALL))
    outside = cluster.found(9)
    inside = zone_gateway(cluster, ZONE, ALL)
    assert outside("SET", "k", "before") == "OK"

    recover_while_cut_off(cluster, ZONE, ALL, ALL, reaches_zone=not CONTROL)
    try:
        plan = cluster.recover(*set(ALL) - set(ZONE), seconds=60)
    except NoPlanError as refusal:
        assert not CONTROL
        return print("The second plan was refused:", refusal)
    print(plan.text)
    if plan.fields["needs_others_off"]:
        return print("The second plan asked for --others-are-off.")
    wait_for_mend(outside)
    outside.fill(["k"], "after")

    firewall()
    time.sleep(20)
    gateways = {"the zone's gateway": inside, "a new gateway": cluster.gateway(ALL)}
    wrong = [
        f"{name} answers {gateway('GET', 'k')!r}"
        for name, gateway in gateways.items()
        if not within(10, lambda gateway=gateway: gateway("GET", "k") == b"after")
    ]
    if not ONE_CELL and (waiting := [server for server in ZONE if not is_ready(outside, server)]):
        wrong.append(f"servers {waiting} haven't rejoined")
    return "; ".join(wrong)


run_in_groups(case)

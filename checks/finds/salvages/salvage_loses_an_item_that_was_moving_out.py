#!/usr/bin/env python3
"""A salvage loses keys that were last written long before the time that its plan prints.

The leader of cell 1 is cut off from its followers as it releases them to cell 2, and the next leader cancels that move.
Then only the first leader's disk is left. The control orders no move.
"""

import time

from case_rig import CONTROL, wait_for_mend
from rig import roles, within
from zones import firewall, groups, ports, run_in_groups

SOURCE, TARGET, SERVERS = 1, 2, {3, 4, 5}


def case(cluster):
    # A connection within the cell is marked with its caller.
    links = [f"meta skgid {groups([it])} tcp dport {ports(SERVERS)} ct mark set {it}" for it in SERVERS]
    firewall(*links)
    client = cluster.found(9, "--placement", "hash", "--move-budget", 100_000)
    first, *keys = client.keys_of(SOURCE, 11, 3)
    client.fill([first, *keys], "saved")
    mover = cluster.gateway(range(9))
    deposed, *others = roles(client, SOURCE)
    assert within(20, lambda: mover("HUDDLE.MOVE", 0, first) == 1), "the cell got no permits"

    calls = [f"ct mark != 0 tcp {end} {ports([deposed])} drop" for end in ("sport", "dport")]
    firewall(*links, f"ct mark {deposed} drop", *calls)
    if not CONTROL:
        mover.send_all([("HUDDLE.MOVE", TARGET, *keys)])
    time.sleep(0.4)
    cluster.stop(deposed, "gateway-2")
    time.sleep(6)
    assert within(20, lambda: client("HUDDLE.LOCATE", *keys) == [SOURCE] * len(keys)), "the move wasn't cancelled"

    cluster.stop(*others)
    cluster.wipe(*others)
    firewall()
    cluster.start(*SERVERS)
    assert cluster.recover().losses() == ([SOURCE], [])
    wait_for_mend(client)
    assert within(20, lambda: isinstance(client("EXISTS", *keys), int))
    if gone := sum(it != b"saved" for it in client("MGET", *keys)):
        return f"{gone} of {len(keys)} keys are gone"


run_in_groups(case)

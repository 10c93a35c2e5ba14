#!/usr/bin/env python3
"""A gateway that starts long after `default` got a password lets anybody write, if its first seed has an old map.

As in `salvages/new_gateway_admits_a_deleted_user`, but the old map has no user, and the first calls to the other
servers are lost for 1.5 s. Nothing cuts the gateway off afterwards. In the control the seed has heard of the rule.
"""

import contextlib
import time

from case_rig import CONTROL
from rig import Client, within
from zones import firewall, marks, peer_ports, run_in_groups

STALE, OTHERS = 8, range(8)


def case(cluster):
    link = marks([STALE], range(9), has_gateways=False)
    cut = *link, "ct mark 1 drop"
    firewall(*link)
    operator = cluster.found(9)
    assert operator("SET", "k", "right") == "OK"
    firewall(*(link if CONTROL else cut))
    assert within(10, lambda: operator("ACL", "SETUSER", "default", "resetpass", ">secret") == "OK")
    time.sleep(3)
    firewall(*cut)
    time.sleep(7)

    firewall(*cut, f"meta skgid 0 tcp dport {peer_ports(OTHERS)} tcp flags syn drop")
    _, port = cluster.start_gateway([STALE, *OTHERS])
    time.sleep(1.5)
    firewall(*cut)

    began, writes = time.monotonic(), []
    while time.monotonic() - began < 8:
        with contextlib.suppress(OSError), Client(port) as stranger:
            if stranger("SET", "k", "wrong") == "OK":
                writes.append(time.monotonic() - began)
        time.sleep(0.01)
    assert Client(port).pipeline([("AUTH", "secret"), ("EXISTS", "k")]) == ["OK", 1], "the gateway doesn't serve"
    if writes:
        return (
            f"a client without the password wrote {len(writes)} times, "
            f"until {writes[-1]:.1f} s after the last lost packet"
        )


run_in_groups(case)

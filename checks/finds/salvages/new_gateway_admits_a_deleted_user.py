#!/usr/bin/env python3
"""A gateway that starts long after `ACL DELUSER` lets that user log in and write, if its first seed has an old map.

One server is cut off from the other servers while the user is deleted. Ten seconds later a gateway starts, with all
nine as seeds and that one first. Its first calls to the others are lost, for 0.3 s. The user connects only after
that. In the control, the server is cut off after it has heard of the deletion.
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
    assert operator("ACL", "SETUSER", "former", "on", ">secret", "~*", "+@all") == "OK"
    time.sleep(3)
    firewall(*(link if CONTROL else cut))
    assert operator("ACL", "DELUSER", "former") == 1
    time.sleep(3)
    firewall(*cut)
    time.sleep(7)

    firewall(*cut, f"meta skgid 0 tcp dport {peer_ports(OTHERS)} tcp flags syn drop")
    _, port = cluster.start_gateway([STALE, *OTHERS])
    time.sleep(0.3)
    firewall(*cut)

    began, writes = time.monotonic(), []
    while time.monotonic() - began < 5:
        with contextlib.suppress(OSError), Client(port) as former:
            if former("AUTH", "former", "secret") == "OK" and former("SET", "k", "wrong") == "OK":
                writes.append(time.monotonic() - began)
        time.sleep(0.01)
    assert within(10, lambda: Client(port)("EXISTS", "k") == 1), "the gateway doesn't serve"
    if writes:
        return (
            f"the deleted user logged in and wrote {len(writes)} times, until {writes[-1]:.1f} s after the last lost "
            f"packet, and the key reads as {operator('GET', 'k')}"
        )


run_in_groups(case)

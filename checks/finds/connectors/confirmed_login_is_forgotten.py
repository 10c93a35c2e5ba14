#!/usr/bin/env python3
"""A gateway that starts before its servers says OK to the right password, and later answers NOAUTH on that connection
(G2, E8).

`default` has a password by ACL SETUSER. Everything restarts, the gateway first, and a client logs in at once. With
--control the servers start first.
"""

import time

from case_rig import CONTROL, main, ok
from rig import Client, within


def case(cluster):
    first = cluster.found(3)
    ok(first, "SET", "tea", 3)
    ok(first, "ACL", "SETUSER", "default", ">secret")
    time.sleep(3)
    cluster.stop(*list(cluster.processes))
    cluster.start(*range(3 * CONTROL))
    client = cluster.gateway(range(3))
    login = client("AUTH", "default", "secret")
    cluster.start(*range(3 * (not CONTROL)))
    assert within(20, lambda: Client(client.port).pipeline([("AUTH", "default", "secret"), ("GET", "tea")])[1] == b"3")
    reply = client("GET", "tea") if login == "OK" else None
    return login == "OK" and reply != b"3", f"AUTH gave {login!r}, and GET then gave {reply!r}"


main(case)

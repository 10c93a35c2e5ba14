#!/usr/bin/env python3
"""A recovery undoes confirmed changes of users: a deleted user logs in again, and the plan says nothing of it.

The coordinator's three machines are lost just after ACL DELUSER was confirmed. The control waits 3 s in between.
"""

import time

from case_rig import CONTROL, main, ok
from rig import Client, Error, within


def case(cluster):
    client = cluster.found(6)
    (key,) = client.keys_of(1, 1, 2)
    ok(client, "SET", key, "private")
    ok(client, "ACL", "SETUSER", "former", "on", ">word", "~*", "+@all")
    time.sleep(3)
    ok(client, "CONFIG", "SET", "maxmemory", "1gb")  # only for timing: every server has just sent a heartbeat
    reply = client("ACL", "DELUSER", "former")
    if isinstance(reply, Error):
        return False, f"the deletion wasn't confirmed: {reply}"
    time.sleep(3 if CONTROL else 0)
    cluster.stop(0, 1, 2, "gateway-1")
    time.sleep(3)
    plan = cluster.recover()
    client = cluster.gateway([3, 4, 5])
    assert within(30, lambda: client("GET", key) == b"private")
    replies = Client(client.port).pipeline([("AUTH", "former", "word"), ("GET", key)])
    return replies[0] == "OK", (
        f"after the recovery the deleted user's AUTH got {replies[0][:9]}, ACL USERS gave "
        f"{client('ACL', 'USERS')}, and the plan named users: {'user' in plan.text.lower()}"
    )


main(case)

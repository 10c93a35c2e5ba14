#!/usr/bin/env python3
"""After eight successful logins as a `nopass` user, a connection's right password for another user gets WRONGPASS.

The control logs in seven times.
"""

from case_rig import CONTROL, main, ok


def case(cluster):
    client = cluster.found(3)
    ok(client, "ACL", "SETUSER", "guest", "on", "nopass")
    ok(client, "ACL", "SETUSER", "shop", "on", ">word")
    assert {client("AUTH", "guest", "any") for _ in range(7 if CONTROL else 8)} == {"OK"}
    reply = client("AUTH", "shop", "word")
    return reply != "OK", f"the right password got {reply}"


main(case)

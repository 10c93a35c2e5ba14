#!/usr/bin/env python3
"""With no power cut, a recovery undoes an `ACL DELUSER` that was confirmed just before the coordinator was lost.

Six servers run. A user is deleted, and the coordinator's three machines die for good as soon as that is confirmed.
The gateway, which refuses the user, keeps running. The control waits three seconds before the deaths.
"""

import time

from case_rig import CONTROL, wait_for_mend
from power import run_on_disks
from rig import Client, Error, within


def case(cluster):
    operator = cluster.found(6)
    assert operator("ACL", "SETUSER", "former", "on", ">secret", "~*", "+@all") == "OK"
    time.sleep(3)
    assert operator("ACL", "DELUSER", "former") == 1
    time.sleep(3 if CONTROL else 0)
    cluster.stop(0, 1, 2)
    assert isinstance(Client(operator.port)("AUTH", "former", "secret"), Error)
    print(cluster.recover().text)
    wait_for_mend(operator)
    assert within(20, lambda: operator("SET", "k", "v") == "OK")

    former = Client(operator.port)
    if former("AUTH", "former", "secret") == "OK":
        return f"the deleted user logged in after the recovery, and its SET got {former('SET', 'k', 'v')!r}"


run_on_disks(case)

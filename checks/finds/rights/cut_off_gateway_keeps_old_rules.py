#!/usr/bin/env python3
"""A gateway that is cut off from the servers' peer ports goes on serving a user who was turned off long ago.

With `--first-rule` the cluster had no users before the cut, and the user is `default`. With `--dead-coordinator`
nothing is cut or turned off, and the user must still be served after the coordinator's servers have died.
"""

import subprocess
import sys
import time

import rig
from case_rig import main, ok
from rig import Client

GROUP, LAPSE_SECONDS = 61000, 5
USER = "default" if "--first-rule" in sys.argv else "shop"


def case(cluster):
    launch = cluster.launch

    def launch_in_group(name, process):
        process.group = GROUP if name == "gateway-2" else None
        launch(name, process)

    cluster.launch = launch_in_group
    operator = cluster.found(6)
    (key,) = operator.keys_of(1, 1, 2)
    if USER != "default":
        ok(operator, "ACL", "SETUSER", USER, "on", ">word", "~*", "+@all")
    client = cluster.gateway(range(6))
    ok(client, "AUTH", USER, "word")
    ok(client, "SET", key, "right")
    if "--dead-coordinator" in sys.argv:
        cluster.stop(0, 1, 2)
        time.sleep(2 * LAPSE_SECONDS)
        is_served = rig.within(20, lambda: client("SET", key, "later") == "OK")
        return not is_served, f"without a coordinator, a GET got {client('GET', key)}"

    ports = ", ".join(str(rig.BASE_PORT + 2 * server + 1) for server in range(6))
    chain = f"type filter hook output priority 0; meta skgid {GROUP} tcp dport {{ {ports} }} drop;"
    subprocess.run(["nft", f"table inet cut {{ chain out {{ {chain} }}; }}"], check=True)
    ok(operator, "ACL", "SETUSER", USER, "off", "resetkeys")
    time.sleep(LAPSE_SECONDS + 1)
    newcomer = Client(client.port)
    newcomer("AUTH", USER, "word")
    replies = [it("SET", key, "wrong") for it in (client, newcomer)]
    return "OK" in replies, f"after {USER} was turned off, its SETs got {replies}"


main(case)

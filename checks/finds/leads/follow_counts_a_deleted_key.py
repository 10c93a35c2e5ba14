#!/usr/bin/env python3
"""`import --follow` fails for a skipped key that Redis no longer has, if that was deleted during a break.

In the control the key is deleted while the connection stands.
"""

import signal
import time

from case_rig import CONTROL, ended, main, redis, set_all, start_tool, tool
from rig import within


def case(cluster):
    client, source = cluster.found(3), redis(cluster)
    set_all(source, [f"app:{n}" for n in range(1000)], "x")
    source("XADD", "events", "*", "a", 1)
    follower = start_tool(client, "import", "--from=redis://127.0.0.1:7000", "--follow", "--json")
    assert within(20, lambda: client("DBSIZE") == 1000)
    time.sleep(1)
    kills = [] if CONTROL else [("CLIENT", "KILL", "TYPE", kind) for kind in ("normal", "pubsub")]
    source.pipeline([*kills, ("DEL", "events")])
    time.sleep(5)
    follower.send_signal(signal.SIGINT)
    code, output = ended(follower)
    assert tool(client, "verify", "--from=redis://127.0.0.1:7000")[0] == 0
    return code, f"verify finds both sides equal; the import exited with {code}: {output[-200:]}"


main(case)

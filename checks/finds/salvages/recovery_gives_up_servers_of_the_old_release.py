#!/usr/bin/env python3
"""One cell's machines miss an upgrade's install, and start last. `huddle recover` gives that running cell up.

They answer its call, as release 0.6, but the plan says "No answer", and applying it makes their keys absent.
It needs that release as $HUDDLE_OLD. With `--control` they start on the new one.
"""

import json
import os
import signal
import time

import case_rig
import rig


def case(cluster):
    cluster.program = old = os.environ["HUDDLE_OLD"]
    client, keys = cluster.found(9), list(range(3000))
    client.fill(keys, "saved")
    late = client.status()["cells"][2]["servers"]
    cluster.stop(*list(cluster.processes), how=signal.SIGTERM)
    cluster.program = rig.HUDDLE
    cluster.start(*(set(range(9)) - set(late)))
    client = cluster.gateway(range(9))
    time.sleep(5)
    cluster.program = rig.HUDDLE if case_rig.CONTROL else old
    cluster.start(*late)
    time.sleep(8)

    words = "recover", "--seeds", cluster.seeds(range(9)), "--json"
    plan = json.loads(cluster.tool(*words, program=rig.HUDDLE).stdout)
    if "error" in plan:
        return False, plan["error"]
    done = cluster.tool(*words, "--apply", plan["hash"], program=rig.HUDDLE)
    assert done.returncode == 0, done.stderr
    assert all(it.poll() is None for it in cluster.processes.values())
    lost = len(keys) - case_rig.existing(client, keys)
    return lost, f"all servers run; the plan calls {plan['silent']} silent, and {lost} keys are now absent"


case_rig.main(case)

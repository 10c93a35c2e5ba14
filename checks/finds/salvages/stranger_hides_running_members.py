#!/usr/bin/env python3
"""The operator vouches for one stranger, and `huddle recover` then gives up a running, sound cell.

Server 11 is lost, and another cluster's server on 0.6 has its address. Cell 2's machines missed the upgrade, and answer
as 0.6, but no message names them: the plan says "No answer". It needs that release as $HUDDLE_OLD.
With `--control` there is no stranger.
"""

import json
import os
import signal
import time

import case_rig
import rig

KEYS = list(range(3000))


def case(cluster):
    cluster.program = old = os.environ["HUDDLE_OLD"]
    client = cluster.found(12)
    client.fill(KEYS, "saved")
    late = client.status()["cells"][2]["servers"]
    cluster.stop(*list(cluster.processes), how=signal.SIGTERM)
    cluster.wipe(11)
    cluster.program = rig.HUDDLE
    cluster.start(*(set(range(11)) - set(late)))
    client = cluster.gateway(range(3))
    time.sleep(5)
    cluster.program = old
    cluster.start(*late)
    cluster.start(*([] if case_rig.CONTROL else [11]), extra=["--cluster", "other"])
    time.sleep(8)

    def recover(*words):
        words = "recover", "--seeds", cluster.seeds([0]), "--json", *words
        return json.loads(cluster.tool(*words, program=rig.HUDDLE).stdout)

    words = "--others-are-off", "--strangers", cluster.seeds([11])
    plan = recover(*words)
    if "error" in plan:
        assert any(cluster.seeds([server]) in plan["error"] for server in late), plan
        return False, plan["error"]
    assert recover(*words, "--apply", plan["hash"])["applied"]
    lost = len(KEYS) - case_rig.existing(client, KEYS)
    return lost, f"{lost} keys are absent. The plan calls {plan['silent']} silent, though {late} run."


case_rig.main(case)

#!/usr/bin/env python3
"""`import --one-node`, run once for each primary, exits with 0 both times though a slot changes nodes during the
second run. That slot's keys are missing. The guide says that an import fails if slots change nodes.

`--control` imports the whole cluster at once, which the same resharding fails.
"""

import signal

import case_rig
from data_tools import huddle, redis_cluster, start, tool, until

KEYS = [f"k{i}" for i in range(120_000)]


def case():
    target, (giver, taker) = huddle(), redis_cluster(2)
    for node in giver, taker:
        node.many([("SET", key, "v" * 100) for key in KEYS], raises=False)
    only = [] if case_rig.CONTROL else ["--one-node"]
    first = tool("import", "--from=redis://127.0.0.1:7001", *only)[0] if only else 0
    sample = giver("SCAN", 0, "COUNT", 100)[1]
    second = start("import", "--from=redis://127.0.0.1:7000", "--connections=1", *only)
    until("some keys are there", lambda: target("EXISTS", *sample))
    second.send_signal(signal.SIGSTOP)
    for slot in range(3):
        taker("CLUSTER", "SETSLOT", slot, "IMPORTING", giver.id)
        giver("CLUSTER", "SETSLOT", slot, "MIGRATING", taker.id)
        giver("MIGRATE", "127.0.0.1", 7001, "", 0, 5000, "KEYS", *giver("CLUSTER", "GETKEYSINSLOT", slot, 1000))
        for node in taker, giver:
            node("CLUSTER", "SETSLOT", slot, "NODE", taker.id)
    second.send_signal(signal.SIGCONT)
    code, keys = second.wait(120), target("DBSIZE")
    seen = f"exits {first} and {code} with {keys} of {len(KEYS)} keys: {second.output()}"
    return first == code == 0 and keys < len(KEYS), seen


case_rig.run(case)

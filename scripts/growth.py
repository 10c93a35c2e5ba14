#!/usr/bin/env python3
"""Drains a cell, adds one, and replaces a leader, on real processes under checked load.

Prints how long each step took, and what the clients saw meanwhile.
"""

import json
import sys
import threading
import time

import lab

TRACE = "builtin:tallow,scale=0.02"


def serving(cluster, cell):
    return [server for server in cluster.status()["servers"] if server["cell"] == cell]


def is_balanced(cluster):
    """Whether every cell holds at least nine tenths of the mean."""
    held = [server["bytes"] for server in cluster.status()["servers"] if server["cell"] is not None]
    return cluster.is_whole() and min(held) >= 0.9 * sum(held) / len(held)


def reshape(cluster, steps):
    def step(name, order, is_done):
        moves, started = cluster.status()["moves"], time.monotonic()
        cluster.call("HUDDLE.ADMIN", *order)
        lab.wait_until(is_done, name)
        seconds = round(time.monotonic() - started, 1)
        time.sleep(2)
        steps[name] = {"seconds": seconds, "moves": cluster.status()["moves"] - moves}
        lab.note(f"{name}: {steps[name]}")

    step("drain", ["DRAIN", 3], lambda: not serving(cluster, 3))
    step("add", ["ADD-CELL"], lambda: serving(cluster, 4) and is_balanced(cluster))
    leader = next(server["id"] for server in serving(cluster, 0) if server["leads"])

    def is_replaced():
        return all(server["id"] != leader for server in serving(cluster, 0)) and cluster.is_whole()

    step("replace", ["REPLACE", leader], is_replaced)


def main():
    lab.prepare()
    steps = {}
    with lab.Huddle(lab.PROGRAM, 14, "--placement", "hash", "--move-budget", 600_000) as cluster:
        operator = threading.Thread(target=reshape, args=(cluster, steps), daemon=True)
        load = ["--rate", 500, "--clients", 8, "--warmup", 1, "--seconds", 45, "--read-back"]
        start = lab.at_second(2, operator.start)
        clients = lab.bench(lab.PROGRAM, TRACE, "--gateway", cluster.addresses, *load, on_line=start)
    del clients["timeline"]
    print(json.dumps({"steps": steps, "clients": clients}))
    sys.exit(len(steps) < 3 or clients["errors"] > 0 or clients["wrong_answers"] > 0)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Plays one trace to a real cluster and to `huddle simulate`, and compares second-half fan-out.

Both get the same rate, budget (one move for six queries), evidence and copies, and have one router
and room to spare. It fails if they differ by more than 15%.
"""

import argparse
import json
import subprocess
import sys

import lab


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--program", default=lab.PROGRAM)
    parser.add_argument("--trace", default="builtin:tallow,scale=0.1")
    parser.add_argument("--servers", type=int, default=39)
    parser.add_argument("--rate", type=int, default=1500, help="queries a second")
    parser.add_argument("--copies", type=int, default=0)
    options = parser.parse_args()
    lab.prepare()
    shared = ["--move-budget", options.rate * 10, "--copies", options.copies]
    model = ["--servers", options.servers, "--rate", options.rate, "--routers", 1, "--slack", 100]
    command = [options.program, "simulate", options.trace, *model, *shared, "--json"]
    simulated = json.loads(subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, check=True).stdout)

    half = simulated["queries"] / 2 / options.rate
    with lab.Huddle(options.program, options.servers, *shared, "--gateway-arg=--threads=1") as cluster:
        load = [options.trace, "--gateway", cluster.addresses, "--rate", options.rate, "--load", "read"]
        live = lab.bench(options.program, *load, "--warmup", half, "--seconds", half)
    for name, run in [("simulated", simulated), ("live", live)]:
        print(f"{name:9}  fan-out {run['fanout']:.3f}  {run['moves_per_query']:.4f} moves a query")
    difference = live["fanout"] / simulated["fanout"] - 1
    print(f"live differs by {difference:+.1%}; p99 {live['p99_ms']:.0f} ms, {live['errors']} errors, {live['wrong_answers']} wrong")
    sys.exit(abs(difference) > 0.15 or live["wrong_answers"] > 0)


if __name__ == "__main__":
    main()

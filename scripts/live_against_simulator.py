#!/usr/bin/env python3
"""Plays one trace to a real cluster and to `huddle simulate`, and compares their fan-outs from a cold start.

Both get the same rate, budget and evidence, and have one router and room to spare.
It fails if they differ by more than 20%, over the second half or over the whole run.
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
    parser.add_argument("--move-budget", help="auto, or a number [default: one permit for six queries]")
    parser.add_argument("--threads", type=int, default=1, help="the gateway's")
    options = parser.parse_args()
    lab.prepare()
    shared = ["--move-budget", options.move_budget or options.rate * 10]
    model = ["--servers", options.servers, "--rate", options.rate, "--routers", 1, "--slack", 100]
    command = [options.program, "simulate", options.trace, *model, *shared, "--json"]
    simulated = json.loads(subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, check=True).stdout)

    half = simulated["queries"] / 2 / options.rate
    with lab.Huddle(options.program, options.servers, *shared, f"--gateway-arg=--threads={options.threads}") as cluster:
        load = [options.trace, "--gateway", cluster.addresses, "--rate", options.rate, "--load", "read"]
        live = lab.bench(options.program, *load, "--warmup", half, "--seconds", half)
    seconds = [second for second in live["timeline"] if second["queries"]]
    live["fanout_whole"] = sum(it["fanout"] * it["queries"] for it in seconds) / sum(it["queries"] for it in seconds)
    for name, run in [("simulated", simulated), ("live", live)]:
        print(f"{name:9}  fan-out {run['fanout']:.3f}, and {run['fanout_whole']:.3f} from the start", end="  ")
        print(f"{run['moves_per_query']:.4f} moves and {run['copies_per_query']:.3f} copies a query")
    difference = max((live[figure] / simulated[figure] - 1 for figure in ("fanout", "fanout_whole")), key=abs)
    print(
        f"live differs by {difference:+.1%}; p99 {live['p99_ms']:.0f} ms, {live['errors']} errors, {live['wrong_answers']} wrong"
    )
    sys.exit(abs(difference) > 0.2 or live["wrong_answers"] > 0)


if __name__ == "__main__":
    main()

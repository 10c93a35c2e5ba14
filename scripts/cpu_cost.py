#!/usr/bin/env python3
"""The servers' CPU for each query of `tallow`, for several programs side by side.

All clusters run at once, at one fixed rate and on the same trace, so whatever else the machine is
doing costs them alike. That shows differences of a few percent, which alternating runs can't.
It says nothing about the peak. Set TMPDIR to say where the data goes.

PROGRAM is read through the library, and PROGRAM:N through --gateways gateways of N threads each.
"""

import argparse
import contextlib
import json
from concurrent.futures import ThreadPoolExecutor

import lab


def own_megabytes(process):
    with open(f"/proc/{process['pid']}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("RssAnon")) / 1024


def measure(options, cluster, first_query):
    def cpu_seconds():
        return sum(map(lab.cpu_seconds, cluster.servers.values()))

    marks = []

    def on_line(line):
        if line.startswith("measuring"):
            marks.append(cpu_seconds())

    timing = ["--rate", options.rate, "--warmup", 4, "--seconds", options.seconds]
    run = bench(options, cluster, "--load", "none", "--from", first_query, *timing, on_line=on_line)
    return {
        "program": cluster.program,
        "threads": cluster.threads,
        "server_cpu_us": round((marks[-1] - marks[0]) / (len(marks) - 1) / options.rate * 1e6),
        **{name: round(run[name], 3) for name in ("fanout", "moves_per_query", "p50_ms", "p99_ms", "errors", "wrong_answers")},
        "most_own_mb": round(max(map(own_megabytes, cluster.servers.values())), 1),
    }


def bench(options, cluster, *more, on_line=None):
    trace = f"builtin:tallow,scale={options.servers / 399:.2f},seed={options.seed},hours=2"
    clients = ["--gateway", cluster.addresses, "--clients", options.clients] + ["--direct"] * (not cluster.threads)
    return lab.bench(cluster.program, trace, *clients, *more, on_line=on_line)


def start(options, way):
    program, _, threads = way.partition(":")
    settings = ["--copies", 2000, "--move-budget", 600_000]
    if threads:
        settings += ["--gateways", options.gateways, f"--gateway-arg=--threads={threads}"]
    cluster = lab.Huddle(program, options.servers, *settings)
    cluster.threads = threads
    return cluster


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("programs", nargs="+")
    parser.add_argument("--servers", type=int, default=48)
    parser.add_argument("--rate", type=int, default=1500, help="queries a second")
    parser.add_argument("--clients", type=int, default=32)
    parser.add_argument("--gateways", type=int, default=4)
    parser.add_argument("--seconds", type=int, default=12)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seed", type=int, default=7)
    options = parser.parse_args()
    lab.prepare()
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(options.programs)) as pool:
        clusters = [stack.enter_context(start(options, each)) for each in options.programs]
        gathering = ["--load", "read", "--rate", options.rate, "--warmup", 0, "--seconds", 15]
        list(pool.map(lambda cluster: bench(options, cluster, *gathering), clusters))
        for number in range(options.rounds):
            first_query = options.rate * (15 + number * (4 + options.seconds))
            for result in pool.map(lambda cluster: measure(options, cluster, first_query), clusters):
                print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Measures the most that one gateway answers in a closed loop, and its CPU for each query.

    scripts/gateway_peak.py [--program HUDDLE] [--bench HUDDLE] [tallow:1 steady:1 tallow:4]

A case is a workload and the gateway's threads. The gateway gets a core for each thread, or as many as a third part
says: tallow:8:2. Its 12 servers and its clients get enough other cores not to be the limit. The cases run side by side; the usual three need 32 cores.
To compare two builds, run them in turn as --program, with the same --bench.
"""

import argparse
import contextlib
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import lab

SERVERS, CLIENTS = 12, 100
MOVE_BUDGET = 600_000


def cores_needed(gateway_cores):
    """For the servers, the gateway and the clients."""
    return min(2 + 2 * gateway_cores, 16), gateway_cores, max(gateway_cores, 2)


def pin(process, cores):
    for thread in os.listdir(f"/proc/{process['pid']}/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), cores)


def measure(options, case, cores):
    workload, threads, *_ = case.split(":")
    server_cores, gateway_cores, client_cores = cores
    settings = "--threads", 1, "--move-budget", MOVE_BUDGET, f"--gateway-arg=--threads={threads}"
    settings += tuple(f"--gateway-arg={word}" for word in options.gateway_arg)
    os.sched_setaffinity(0, server_cores)  # this thread's children inherit it
    with lab.Huddle(options.program, SERVERS, "--gateways", 1, *settings) as cluster:
        [gateway], marks = cluster.gateways, []
        pin(gateway, gateway_cores)
        os.sched_setaffinity(0, client_cores)

        def on_line(line):
            if line.split()[:2] in (
                ["measuring", str(options.warmup + 1)],
                ["measuring", str(options.warmup + options.seconds - 1)],
            ):
                marks.append(
                    (time.monotonic(), lab.cpu_seconds(gateway), sum(map(lab.cpu_seconds, cluster.servers.values())))
                )

        trace = f"builtin:{workload},scale=0.03,hours=12"
        timing = "--clients", CLIENTS, "--warmup", options.warmup, "--seconds", options.seconds
        run = lab.bench(
            options.bench or options.program, trace, "--gateway", cluster.addresses, *timing, on_line=on_line
        )
    seconds, gateway_cpu, server_cpu = (last - first for first, last in zip(*marks))
    rate = run["queries_per_second"]
    print(
        f"{case} {rate:.0f}/s, fan-out {run['fanout']:.2f}, {lab.costs(run)},",
        f"gateway {1e6 * gateway_cpu / seconds / rate:.0f} us a query",
        f"({gateway_cpu / seconds / len(gateway_cores):.0%} busy), servers {server_cpu / seconds / len(server_cores):.0%} busy,",
        f"{run['moves_per_query']:.2f} moves a query, {run['errors']} errors, {run['wrong_answers']} wrong",
        flush=True,
    )
    return run["wrong_answers"]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*", default=["tallow:1", "steady:1", "tallow:4"])
    parser.add_argument("--program", default=lab.PROGRAM)
    parser.add_argument("--bench", help="the build that makes the load (--program)")
    parser.add_argument(
        "--gateway-arg", action="append", default=[], metavar="WORD", help="such as --gateway-arg=--reads=leader"
    )
    parser.add_argument("--warmup", type=int, default=8)
    parser.add_argument("--seconds", type=int, default=10)
    options = parser.parse_args()
    lab.prepare()
    counts = [cores_needed(int(case.split(":")[-1])) for case in options.cases]
    free, needed = sorted(os.sched_getaffinity(0)), sum(map(sum, counts))
    if len(free) < needed:
        sys.exit(f"these cases need {needed} cores")
    with ThreadPoolExecutor(len(counts)) as pool:
        cores = [[[free.pop() for _ in range(count)] for count in own] for own in counts]
        runs = [pool.submit(measure, options, case, own) for case, own in zip(options.cases, cores)]
    if sum(run.result() for run in runs):
        sys.exit("there were wrong answers")


if __name__ == "__main__":
    main()

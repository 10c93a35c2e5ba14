#!/usr/bin/env python3
"""The servers' CPU for each query, for several programs side by side.

All clusters run at once, at one fixed rate and on the same trace, so whatever else the machine is
doing costs them alike. That shows differences of a few percent, which alternating runs can't.
It says nothing about the peak. Set TMPDIR to say where the data goes.

PROGRAM is read through the library, and PROGRAM:N through --gateways gateways of N threads each.

It also says what the mean leader and the mean follower did in a second: wake-ups of all its threads,
messages to other servers, TCP packets to anybody, and those of them that only acknowledge.
"""

import argparse
import contextlib
import json
import re
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import lab


def own_megabytes(process):
    with open(f"/proc/{process['pid']}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("RssAnon")) / 1024


def counters(cluster):
    """Whether each server leads, and what it has done so far."""
    sockets = subprocess.run(["ss", "-tinpOH"], capture_output=True, text=True, check=True).stdout.splitlines()
    found = []
    for server in cluster.servers.values():
        with urllib.request.urlopen(f"http://{server['http']}/metrics") as page:
            metrics = dict(re.findall(r"^huddle_server_(\w+?)(?:_total)? (\d+)$", page.read().decode(), re.MULTILINE))
        threads = "".join(path.read_text() for path in Path(f"/proc/{server['pid']}/task").glob("*/status"))
        own_sockets = " ".join(line for line in sockets if f"pid={server['pid']}," in line)
        packets = total(r" segs_out:(\d+)", own_sockets)
        done = {
            "cpu_ms": lab.cpu_seconds(server) * 1000,
            **{name: int(metrics[name]) for name in ("visits", "write_entries", "move_entries", "peer_messages_sent")},
            "wake_ups": total(r"\nvoluntary_ctxt_switches:\s+(\d+)", threads),
            "packets": packets,
            "bare_acks": packets - total(r" data_segs_out:(\d+)", own_sockets),
        }
        found.append((metrics["leads"] == "1", done))
    return time.monotonic(), found


def total(pattern, text):
    return sum(map(int, re.findall(pattern, text)))


def mean_rates(first, last, leads):
    pairs = [(before, after) for (_, before), (role, after) in zip(first[1], last[1]) if role == leads]
    seconds = (last[0] - first[0]) * len(pairs)
    return {name: round(sum(after[name] - before[name] for before, after in pairs) / seconds, 1) for name in pairs[0][0]}


def measure(options, cluster, first_query):
    marks = []

    def on_line(line):
        if line.split()[:2] in (["measuring", "5"], ["measuring", str(2 + options.seconds)]):
            marks.append(counters(cluster))

    timing = ["--rate", options.rate, "--warmup", 4, "--seconds", options.seconds]
    run = bench(options, cluster, "--load", "none", "--from", first_query, *timing, on_line=on_line)
    leader, follower = mean_rates(*marks, leads=True), mean_rates(*marks, leads=False)
    figures = "fanout", "moves_per_query", "p50_ms", "p99_ms", "write_p50_ms", "write_p99_ms", "errors", "wrong_answers"
    return {
        "program": cluster.program,
        "threads": cluster.threads,
        "server_cpu_us": round((leader["cpu_ms"] + 2 * follower["cpu_ms"]) * (options.servers // 3) / options.rate * 1000),
        **{name: round(run[name], 3) for name in figures},
        "leader": leader,
        "follower": follower,
        "most_own_mb": round(max(map(own_megabytes, cluster.servers.values())), 1),
    }


def bench(options, cluster, *more, on_line=None):
    trace = f"builtin:{options.workload},scale={options.servers / 399:.2f},seed={options.seed},hours={options.hours}"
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
    parser.add_argument("--workload", default="tallow")
    parser.add_argument("--hours", type=int, default=2)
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

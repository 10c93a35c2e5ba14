#!/usr/bin/env python3
"""What idling, a lone SET and a query of a workload cost the servers: CPU, sleeps and the kernel's data segments.

    PYTHONPATH=scripts journal/runs/writes/cost.py PROGRAM... [--cases idle set:2000 tallow:4000]

Each program gets a cluster. All stay loaded, and they take turns. A case's figures include its share of idling.
The segments are the whole machine's, so run it in a network namespace of its own.
"""

import argparse
import collections
import contextlib
import multiprocessing
import os
import random
import statistics
import subprocess
import time
from pathlib import Path
from typing import Any

import lab

Counts = collections.Counter[str]


def counts(cluster: Any) -> Counts:
    names, values = (line.split() for line in Path("/proc/net/netstat").read_text().splitlines()[:2])
    total: Any = collections.Counter(segments=int(values[names.index("TCPOrigDataSent")]))
    total["seconds"] = time.monotonic()
    total["gateway"] = 1e6 * sum(map(lab.cpu_seconds, cluster.gateways))
    for server in cluster.servers.values():
        total["cpu"] += 1e6 * lab.cpu_seconds(server)
        for task in Path(f"/proc/{server['pid']}/task").iterdir():
            with contextlib.suppress(OSError):
                name = "node" if int(task.name) == server["pid"] else (task / "comm").read_text().strip()
                if name in ("node", "log"):
                    total[f"{name}_cpu"] += int((task / "schedstat").read_text().split()[0]) / 1000
                    total[f"{name}_sleeps"] += int((task / "status").read_text().split()[-3])
    return Counts(total)


def send_sets(address: str, rate: float, done: Any, waited: Any) -> None:
    connection, due = lab.Connection(address), time.monotonic()
    while True:
        due += random.expovariate(rate)
        time.sleep(max(0, due - time.monotonic()))
        began = time.monotonic()
        connection.call("SET", f"lone:{random.randrange(20_000)}", "v" * 2048)
        with done.get_lock():
            done.value += 1
            waited.value += time.monotonic() - began


def watch(cluster: Any, seconds: float) -> Counts:
    before = counts(cluster)
    if command := os.environ.get("WHILE"):
        pids = ",".join(str(it["pid"]) for it in cluster.servers.values())
        subprocess.run(command, shell=True, check=False, env={**os.environ, "PIDS": pids, "DIR": cluster.folder})
    else:
        time.sleep(seconds)
    after = counts(cluster)
    after.subtract(before)
    return after


def measure(cluster: Any, case: str, options: argparse.Namespace) -> dict[str, float]:
    kind, _, rate = case.partition(":")
    extra: dict[str, float] = {}
    if kind == "idle":
        time.sleep(options.rest)
        used = watch(cluster, options.seconds)
        acts = used["seconds"] * len(cluster.servers)
    elif kind == "set":
        done, waited, clients = multiprocessing.Value("q"), multiprocessing.Value("d"), 2 + int(rate) // 60
        shared = cluster.gateways[0]["address"], int(rate) / clients, done, waited
        senders = [multiprocessing.Process(target=send_sets, args=shared) for _ in range(clients)]
        for it in senders:
            it.start()
        time.sleep(1)
        first, began = done.value, time.monotonic()
        used = watch(cluster, options.seconds)
        acts = (done.value - first) / (time.monotonic() - began) * used["seconds"]
        extra["wait_ms"] = 1000 * waited.value / done.value
        for it in senders:
            it.terminate()
    else:
        trace, seen = f"builtin:{kind},scale={options.scale},hours=5,seed={options.seed}", []
        words = "--gateway", cluster.addresses, "--clients", 64, "--value-bytes", 2048, "--replace"
        if kind not in cluster.played:
            first_run = lab.bench(cluster.program, trace, *words, "--load", "read", "--seconds", options.settle)
            cluster.played[kind] = first_run["next_query"]
        pace = "--load", "none", "--from", cluster.played[kind], "--warmup", 2, "--seconds", options.seconds + 2
        on_line = lab.at_second(3, lambda: seen.append(watch(cluster, options.seconds)))
        run = lab.bench(cluster.program, trace, *words, *pace, *(["--rate", rate] if rate else []), on_line=on_line)
        cluster.played[kind], used = run["next_query"], seen[0]
        acts = used["seconds"] * run["queries_per_second"]
        extra = {name: run[name] for name in ("p99_ms", "errors", "wrong_answers")}
    seconds = used.pop("seconds")
    return {"rate": acts / seconds, **{name: it / acts for name, it in sorted(used.items())}, **extra}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("programs", nargs="+")
    parser.add_argument("--cases", nargs="+", default=["idle", "set:2000"])
    for name, default in {"servers": 48, "runs": 1, "seconds": 4, "settle": 20, "rest": 6, "seed": 1}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--scale", type=float, default=0.3)
    parser.add_argument("--up", default="", help="further options of `huddle up`")
    options = parser.parse_args()
    lab.prepare()
    with contextlib.ExitStack() as stack:
        clusters = []
        for program in options.programs:
            cluster = stack.enter_context(lab.Huddle(program, options.servers, "--threads", 1, *options.up.split()))
            cluster.played = {}
            stack.callback(subprocess.run, ["kill", "-CONT", *(str(it["pid"]) for it in cluster.gateways)])
            stack.callback(subprocess.run, ["kill", "-CONT", *(str(it["pid"]) for it in cluster.servers.values())])
            cluster.freeze()
            clusters.append(cluster)
        for case in options.cases:
            runs = collections.defaultdict(list)
            for cluster in clusters * options.runs:
                cluster.thaw()
                runs[cluster.program].append(measure(cluster, case, options))
                cluster.freeze()
            print(case, *runs[options.programs[0]][0], "(every run's cpu)")
            for program, own in runs.items():
                medians = (statistics.median(run[name] for run in own) for name in own[0])
                figures = (f"{it:.0f}" if it >= 100 else f"{it:.1f}" for it in medians)
                print(Path(program).name, *figures, [round(run["cpu"]) for run in own], flush=True)


if __name__ == "__main__":
    main()

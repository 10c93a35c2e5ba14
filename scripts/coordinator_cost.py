#!/usr/bin/env python3
"""Measures the CPU that the coordinator's hosts use: idle, while every cell wants permits, and
while a cell is drained.

usage: coordinator_cost.py SERVERS    (Linux only)

The hosts also sit in cells, so the median of all servers is printed beside them.
"""

import json
import statistics
import sys
import threading
import time
from pathlib import Path

import lab


def measure(cluster, name, action):
    servers = [cluster.servers[server] for server in sorted(cluster.servers)]
    before, started = [lab.cpu_seconds(server) for server in servers], time.monotonic()
    action()
    seconds = time.monotonic() - started
    percent = [100 * (lab.cpu_seconds(server) - used) / seconds for server, used in zip(servers, before)]
    manifest = json.loads(Path(cluster.folder, "cluster.json").read_text())
    hosts = ", ".join(f"{percent[host]:.1f}" for host in manifest["coordinators"])
    median = statistics.median(percent)
    print(f"{name}, {seconds:.1f} s: hosts {hosts}, median server {median:.1f} (% of a core)", flush=True)


def drain(cluster, cell):
    cluster.call("HUDDLE.ADMIN", "DRAIN", cell)
    # The cell hands its slots to one cell after another, so the map changes all the while.
    time.sleep(15)


def gather(cluster):
    """Measures seconds 5 to 15 of a run in which sets have only begun to gather."""
    load = ["--rate", 300, "--clients", 4, "--value-bytes", 16, "--load", "read", "--warmup", 1, "--seconds", 16]
    watcher = threading.Thread(target=measure, args=(cluster, "gathering", lambda: time.sleep(10)))
    start = lab.at_second(5, watcher.start)
    run = lab.bench(lab.PROGRAM, "builtin:steady,scale=0.1", "--gateway", cluster.addresses, *load, on_line=start)
    watcher.join()
    print({name: run[name] for name in ("queries_per_second", "moves_per_query", "errors")})


def main():
    lab.prepare()
    with lab.Huddle(lab.PROGRAM, int(sys.argv[1])) as cluster:
        lab.note("ready")
        time.sleep(3)
        measure(cluster, "idle", lambda: time.sleep(10))
        gather(cluster)
        measure(cluster, "draining", lambda: drain(cluster, 1))


if __name__ == "__main__":
    main()

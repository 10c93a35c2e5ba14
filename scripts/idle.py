#!/usr/bin/env python3
"""What a cluster costs before it does anything: time to start, and each idle server's share.

    scripts/idle.py --servers 30 120 400 1000 [--gateways 1 40 400] [--seconds 10]

Prints one JSON object for each size. CPU and memory are read from /proc, so this needs Linux.
"""
import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

import lab

SETTLE_SECONDS = 5


def sample(server):
    """One server's running totals, and its present size."""
    with urllib.request.urlopen(f"http://{server['http']}/metrics") as response:
        lines = [line.split() for line in response.read().decode().splitlines()]
    metrics = {line[0]: float(line[1]) for line in lines if len(line) == 2}
    process = Path(f"/proc/{server['pid']}")
    threads = [(task / "schedstat").read_text().split() for task in (process / "task").iterdir()]
    status = dict(line.split(":", 1) for line in (process / "status").read_text().splitlines())
    return {
        "at": time.monotonic(),
        "cpu_percent": sum(int(thread[0]) for thread in threads) / 1e7,
        "wakeups": sum(int(thread[2]) for thread in threads),
        "messages": metrics["huddle_server_peer_messages_sent_total"],
        "controls": metrics["huddle_server_controls_total"],
        "own_mb": int(status["RssAnon"].split()[0]) / 1024,
        "connections": metrics["huddle_server_connections"] + metrics["huddle_server_outbound_connections"],
    }


def watch(cluster, seconds):
    before = [sample(server) for server in cluster["servers"]]
    gateway = cluster["gateways"][0]
    gateway_used = lab.cpu_seconds(gateway)
    time.sleep(seconds)
    gateway_percent = round(100 * (lab.cpu_seconds(gateway) - gateway_used) / seconds, 2)
    after = [sample(server) for server in cluster["servers"]]
    for first, last in zip(before, after):
        for total in ("cpu_percent", "wakeups", "messages", "controls"):
            last[total] = (last[total] - first[total]) / (last["at"] - first["at"])
    hosts = [after.pop(host) for host in sorted(cluster["coordinators"], reverse=True)]
    names = [name for name in hosts[0] if name != "at"]

    def over(servers, summary):
        return {name: round(summary([server[name] for server in servers]), 2) for name in names}

    shares = {"mean": over(after, statistics.mean), "most": over(after, max), "coordinator": over(hosts, max)}
    return shares | {"gateway_cpu_percent": gateway_percent}


def measure(servers, gateways, options):
    with tempfile.TemporaryDirectory(prefix="huddle-idle-") as folder:
        command = [options.program, "up", "--servers", servers, "--dir", folder, "--port", 0]
        command += ["--gateways", gateways, "--gateway-arg=--threads=1"]
        started = time.monotonic()
        with subprocess.Popen(map(str, command), stdout=subprocess.PIPE, text=True) as up:
            try:
                if not up.stdout.readline().startswith("ready"):
                    raise SystemExit("the cluster didn't start")
                result = {"servers": servers, "gateways": gateways, "ready_seconds": round(time.monotonic() - started, 1)}
                time.sleep(SETTLE_SECONDS)
                result |= watch(json.loads(Path(folder, "cluster.json").read_text()), options.seconds)
                return result | {"machine_load": round(os.getloadavg()[0])}
            finally:
                up.terminate()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--servers", type=int, nargs="+", default=[30, 120, 400, 1000])
    parser.add_argument("--gateways", type=int, nargs="+", default=[1])
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--program", default=lab.PROGRAM)
    arguments = parser.parse_args()
    for count in arguments.servers:
        for routers in arguments.gateways:
            print(json.dumps(measure(count, routers, arguments)), flush=True)

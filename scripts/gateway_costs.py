#!/usr/bin/env python3
"""What watching a gateway costs, and what TLS costs: CPU time for an MGET of 110 values of 2 KB.

Each case is one cell and one gateway thread, driven by redis-benchmark. The cases take turns.
Needs Linux and redis-tools.
"""

import contextlib
import os
import subprocess
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

import lab

KEYS = [f"key:{number}" for number in range(110)]
QUERIES = 4000
ROUNDS = 5


def cpu_seconds(processes):
    threads = (path for process in processes for path in Path(f"/proc/{process['pid']}/task").iterdir())
    return sum(int((thread / "schedstat").read_text().split()[0]) for thread in threads) / 1e9


def watch(http, done):
    """As a scraper and an open dashboard would, once a second."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    while True:
        for path in "metrics", "dashboard.json":
            opener.open(f"http://{http}/{path}").read()
        if done.wait(1):
            return


def measure(cluster, client_options, watched):
    """Microseconds of the gateway's CPU and of the servers' for each query, and queries a second."""
    gateway, done = cluster.gateways[0], threading.Event()
    reach = ["-p", gateway["address"].split(":")[1], *client_options]
    pairs = [word for key in KEYS for word in (key, "v" * 2048)]
    subprocess.run(["redis-cli", "-e", *reach, "MSET", *pairs], check=True, capture_output=True)
    if watched:
        threading.Thread(target=watch, args=(gateway["http"], done)).start()
    read = lambda: (cpu_seconds([gateway]), cpu_seconds(cluster.servers.values()), time.monotonic())
    before = read()
    command = ["redis-benchmark", *reach, "-n", str(QUERIES), "-c", "8", "MGET", *KEYS]
    subprocess.run(command, check=True, capture_output=True)
    in_gateway, in_servers, seconds = (late - early for early, late in zip(before, read()))
    done.set()
    return in_gateway * 1e6 / QUERIES, in_servers * 1e6 / QUERIES, QUERIES / seconds


def main():
    lab.prepare()
    with contextlib.ExitStack() as stack:
        certs = os.path.join(stack.enter_context(tempfile.TemporaryDirectory()), "certs")
        subprocess.run([lab.PROGRAM, "certs", "--dir", certs], check=True, capture_output=True)
        start = lambda *more: stack.enter_context(lab.Huddle(lab.PROGRAM, 3, "--gateway-arg=--threads=1", *more))
        plain, trust = start(), ["--tls", "--cacert", f"{certs}/ca.pem"]
        cases = {
            "plain": (plain, [], False),
            "plain, watched": (plain, [], True),
            "TLS in the cluster": (start("--certs", certs), [], False),
            "TLS for clients too": (start("--certs", certs, "--client-tls"), trust, False),
        }
        rounds = [[measure(*case) for case in cases.values()] for _ in range(ROUNDS)]
    print("| median (range) | gateway, µs | servers, µs | queries a second |\n|---|---|---|---|")
    for name, runs in zip(cases, zip(*rounds)):
        columns = (sorted(column) for column in zip(*runs))
        print(f"| {name} |", *(f"{each[ROUNDS // 2]:,.0f} ({each[0]:,.0f} to {each[-1]:,.0f}) |" for each in columns))


if __name__ == "__main__":
    main()

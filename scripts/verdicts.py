#!/usr/bin/env python3
"""Whether `huddle simulate` predicts a live cluster's fan-out from MONITOR captures of real clients.

Each case plays a trace through an unmodified client, to a real Redis, Redis Cluster or twemproxy, and captures it with
`redis-cli MONITOR`. The same program then plays it to a Huddle cluster. Both that cluster and `simulate`
have default options. Fan-out is over the second half, and the live one is for each of the application's
reads, however the gateway cut them up. Run `.ci/stock/install` first.
"""

import argparse
import contextlib
import json
import os
import random
import re
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import lab

STOCK = Path(__file__).resolve().parent.parent / ".ci" / "stock"
PRIMARIES = 6
# Each case's client, and its traffic: 200 fixed pages of 100 keys, or a built-in workload.
CASES = {
    "pages": ("redis-py-mget", "pages"),
    "dashboards": ("redis-py-pipeline", "dashboards"),
    "storefront": ("ioredis", "storefront"),
    "cluster-pages": ("redis-py-cluster", "pages"),
    "cluster-tallow": ("redis-py-cluster", "tallow"),
    "cluster-threads": ("redis-py-cluster-threads", "tallow"),
    "cluster-tiles": ("ioredis-cluster", "tiles"),
    "cluster-feed": ("node-redis-cluster", "feed"),
    "cluster-random": ("redis-py-cluster", "random"),
    "twemproxy-tallow": ("redis-py-mget-resp2", "tallow"),
}


def write_trace(options, traffic, path):
    """Returns the keys."""
    draw, queries = random.Random(options.seed), options.rate * options.seconds
    if traffic == "pages":
        lines = [[page * 100 + item for item in range(100)] for page in draw.choices(range(200), k=queries)]
    else:
        command = [options.program, "workload", traffic, "--scale", "0.05", "--hours", "1", "--seed", str(options.seed)]
        lines = []
        for line in subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines():
            if queries > 0 and not line.startswith("#"):
                lines.append(line.split())
                queries -= not line.startswith("!")
    lines = [[word if word == "!set" else f"item:{word}" for word in line] for line in lines]
    path.write_text("".join(" ".join(line) + "\n" for line in lines))
    return sorted({word for line in lines for word in line} - {"!set"})


def load(addresses, keys):
    """Offers every key to every node. A node of a Redis Cluster refuses those that aren't its own."""
    commands = "".join(f"SET {key} {'v' * 100}\r\n" for key in keys)
    for address in addresses:
        subprocess.run(["redis-cli", "-u", f"redis://{address}", "--pipe"], input=commands.encode(),
                       capture_output=True, check=False)


def play(options, client, address, trace, at_half=lambda: None):
    """Runs the application's processes, and returns how many reads they made after `at_half`."""
    program = [sys.executable, STOCK / "play.py"] if "-py" in client else ["node", STOCK / "play.js"]
    environment, done = {**os.environ, "PYTHONPATH": str(STOCK / "../../target/stock/python")}, []
    with contextlib.ExitStack() as stack:
        players = []
        for part in range(options.processes):
            command = [*program, client, address, trace, part, options.processes, options.rate]
            players.append(stack.enter_context(subprocess.Popen(
                list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0, env=environment)))
            stack.callback(players[-1].kill)
        assert all(player.stdout.readline() == b"ready\n" for player in players)
        counters = [threading.Thread(target=lambda it=it: [done.append(1) for _ in it.stdout]) for it in players]
        for player, counter in zip(players, counters):
            player.stdin.write(b"go\n")
            counter.start()
        while len(done) < options.rate * options.seconds / 2:
            assert not any(player.poll() for player in players), "the application failed"
            time.sleep(0.05)
        at_half()
        half = len(done)
        assert all(player.wait() == 0 for player in players)
        for counter in counters:
            counter.join()
    return len(done) - half


def start_twemproxy(stack, addresses, folder):
    port, stats_port = lab.free_ports(2)
    servers = "".join(f"   - {address}:1\n" for address in addresses)
    (folder / "twemproxy.yml").write_text(
        f"pool:\n  listen: 127.0.0.1:{port}\n  redis: true\n  hash: murmur\n  servers:\n{servers}")
    options = ["-c", folder / "twemproxy.yml", "-a", "127.0.0.1", "-s", str(stats_port), "-o", os.devnull]
    stack.callback(stack.enter_context(subprocess.Popen(["nutcracker", *options])).terminate)
    time.sleep(1)
    return f"127.0.0.1:{port}"


def capture(options, client, trace, keys, folder):
    is_proxied = folder.name.startswith("twemproxy")
    redis = lab.RedisCluster(PRIMARIES) if "cluster" in client else lab.Redis(PRIMARIES if is_proxied else 1)
    with redis, contextlib.ExitStack() as stack:
        addresses = redis.addresses.split(",")
        load(addresses, keys)
        entry = start_twemproxy(stack, addresses, folder) if is_proxied else addresses[0]
        for number, address in enumerate(addresses):
            output = stack.enter_context(open(folder / f"node{number}.txt", "w"))
            monitor = subprocess.Popen(["redis-cli", "-u", f"redis://{address}", "MONITOR"], stdout=output)
            stack.enter_context(monitor), stack.callback(monitor.terminate)
        play(options, client, entry, trace)
        time.sleep(1)


def live_fanout(options, client, trace, keys):
    """Also gives the gateway's queries for each read, and the price of a move that the cluster measured."""
    mode = ["--gateway-arg=--cluster-mode"] if "cluster" in client else []
    with lab.Huddle(options.program, options.servers, *mode) as cluster:
        def count():
            info = cluster.call("INFO", "huddle")
            counts.append([int(re.search(rf"huddle_{name}:(\d+)", info)[1]) for name in ("fanout", "queries")])

        counts = []
        load([cluster.addresses], keys)
        reads = play(options, client, cluster.addresses, trace, count)
        count()
        return *((end - half) / reads for half, end in zip(*counts)), cluster.status()["move_price"]


def simulate(options, *paths):
    command = [options.program, "simulate", *paths, "--servers", str(options.servers), "--json"]
    return json.loads(subprocess.run(command, capture_output=True, check=True).stdout)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="*", default=list(CASES), help=", ".join(CASES))
    parser.add_argument("--program", default=lab.PROGRAM)
    parser.add_argument("--servers", type=int, default=39)
    parser.add_argument("--rate", type=int, default=200, help="reads a second")
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--processes", type=int, default=4, help="of the application, all on one host")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keep", type=Path, help="a folder for the captures; those that it has are used again")
    options = parser.parse_args()
    lab.prepare()
    for name in options.cases:
        with tempfile.TemporaryDirectory() as scratch:
            (client, traffic), folder = CASES[name], (options.keep or Path(scratch)) / name
            folder.mkdir(parents=True, exist_ok=True)
            keys = write_trace(options, traffic, trace := folder / "trace")
            if not any(folder.glob("node*.txt")):
                capture(options, client, trace, keys, folder)
            live, parts, price = live_fanout(options, client, trace, keys)
            predicted = simulate(options, *sorted(folder.glob("node*.txt")))
        answer = predicted["verdict"].removeprefix("Verdict: ").splitlines()[0]
        prices = "".join(re.findall(r" At \d+ a query.*", predicted["verdict"]))
        print(f"{name:16} live {live:5.2f} ({parts:.2f} queries, price {price:4.1f})  predicted {predicted['fanout']:5.2f} "
              f"({predicted['fanout'] / live - 1:+4.0%}; hashed {predicted['fanout_hashed']:.1f})  {answer}{prices}", flush=True)


if __name__ == "__main__":
    main()

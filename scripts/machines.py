#!/usr/bin/env python3
"""Runs one machine's part of a measurement across many machines, on a network that you trust.

The hosts are numbered: with --hosts 'db{}', server 7 runs on db7. Start each part however you
reach your machines. Words after -- go to `huddle server` or `huddle bench`.

    machines.py server --hosts 'db{}' --id 7 --servers 400 --dir /data/huddle -- --placement hash
    machines.py init --hosts 'db{}'
    machines.py gateway --hosts 'db{}'
    machines.py client --at UNIX_SECONDS --part 3/40 -- builtin:tallow --rate 150 > client-3.json
    machines.py merge client-*.json

To compare with hashing in a closed loop, on 48 servers and 16 machines of clients:

    machines.py server --hosts 'db{}' --id I --servers 48 --dir DIR -- --move-budget 2000000
    machines.py init --hosts 'db{}'                                  # once; then a gateway on each client
    machines.py client --part J/16 -- builtin:bazaar --direct --clients 8 --load-only
    machines.py client --part J/16 --at T -- builtin:bazaar,hours=1 --direct --load none \\
        --clients 8 --warmup 20 --seconds 20 > client-J.json
    machines.py cpu --at T+30 --seconds 10 > cpu-I.json              # on each server meanwhile
    machines.py merge client-*.json cpu-*.json

For hashing, add --placement hash to the servers. For Redis, start `machines.py redis` on each
server's machine, and give the clients --redis --hosts 'db{}' --servers 48, without --direct.

A second cluster can share the machines under another --port. Its gateway listens on that port.
"""

import argparse
import contextlib
import json
import os
import re
import statistics
import sys
import time
import urllib.request

import lab


def host_of(options, server):
    return options.hosts.format(options.first + server)


def ports(options):
    return options.port + 1, options.port + 2


def coordinators(options):
    """In three different cells, where there are so many."""
    return [0, 3, 6] if options.servers >= 9 else [0, 1, 2]


def server(options, more):
    (data, peer), host = ports(options), host_of(options, options.id)
    hosts = ",".join(f"{id}={host_of(options, id)}:{peer}" for id in coordinators(options))
    words = ["--id", options.id, "--dir", options.dir, "--founders", options.servers, "--coordinators", hosts]
    words += ["--listen", f"0.0.0.0:{data}", "--advertise", f"{host}:{data}", "--insecure"]
    words += ["--peer-listen", f"0.0.0.0:{peer}", "--peer-advertise", f"{host}:{peer}"]
    become(options, "server", *words, "--http", f"127.0.0.1:{options.port + 3}", *more)


def seeds(options):
    return ",".join(f"{host_of(options, id)}:{ports(options)[1]}" for id in range(3))


def init(options, more):
    become(options, "init", "--seeds", seeds(options), *more)


def gateway(options, more):
    become(options, "gateway", "--seeds", seeds(options), "--listen", f"127.0.0.1:{options.port}", "--threads", 1, *more)


def client(options, more):
    start = ["--start-at", int(options.at)] if options.at else []
    target = ["--gateway", f"127.0.0.1:{options.port}"]
    if options.redis:
        target = ["--redis", ",".join(f"{host_of(options, id)}:{options.port + 4}" for id in range(options.servers))]
    become(options, "bench", *target, "--part", options.part, "--json", *start, *more)


def redis(options, more):
    words = ["--port", str(options.port + 4), "--protected-mode", "no", "--save", "", "--appendonly", "no"]
    os.execvp("redis-server", ["redis-server", *words, *more])


def cpu(options, _):
    """How many cores this machine's server uses, and how busy it is with its machine's other work."""

    def read():
        with urllib.request.urlopen(f"http://127.0.0.1:{options.port + 3}/metrics") as page:
            metrics = dict(re.findall(r"^huddle_server_(\w+) (\d+)", page.read().decode(), re.MULTILINE))
        return [int(metrics[name]) for name in ("cpu_micros_total", "busy_micros_total", "usage_read_at_micros")]

    time.sleep(max(options.at - time.time(), 0))
    before = read()
    time.sleep(options.seconds)
    used, busy, span = (later - earlier for earlier, later in zip(before, read()))
    print(json.dumps({"server_cores": used / span, "server_busy": busy / span}))


def ready(options, _):
    """Run this just after starting a server. It says how long the server took, in two steps."""
    began = time.monotonic()
    for path in ("health", "ready"):
        lab.wait_until(lambda: is_ok(f"http://127.0.0.1:{options.port + 3}/{path}"), path, 3600)
        print(f"{path} after {time.monotonic() - began:.1f} s, at {time.time():.0f}", flush=True)


def is_ok(url):
    with contextlib.suppress(OSError), urllib.request.urlopen(url, timeout=1):
        return True


def become(options, *words):
    os.execv(options.program, [options.program, *map(str, words)])


def merge(options, files):
    """Percentiles don't add up, so it gives the median client's p99 and the worst client's."""
    runs = [json.load(open(file)) for file in files]
    if cores := [run["server_cores"] for run in runs if "server_cores" in run]:
        mean = statistics.mean(cores)
        print(f"{len(cores)} servers used {mean:.2f} cores each; the busiest {max(cores) / mean:.2f} times that")
        busy = [run["server_busy"] for run in runs if "server_busy" in run]
        print(f"with their machines' other work they were {statistics.mean(busy):.0%} busy; the busiest {max(busy):.0%}")
    runs = [run for run in runs if "server_cores" not in run]
    print(f"the clients played {sum(run['next_query'] for run in runs)} queries; a trace with fewer was repeated")
    total = {name: round(sum(run[name] for run in runs)) for name in ("queries_per_second", "wrong_answers")}
    moves = [run["moves_per_query"] * run["queries"] / run["seconds"] for run in runs if run["moves_per_query"]]
    total["read_back_errors"] = sum(run["read_back_errors"] or 0 for run in runs)
    print(total, f"moves/s {statistics.median(moves or [0]):.0f}", describe(runs))
    began = min(run["started_unix_seconds"] for run in runs)
    steps = {}
    for run in runs:
        for position, second in enumerate(run["timeline"]):
            steps.setdefault(int(run["started_unix_seconds"] - began + position) // options.step, []).append(second)
    print(f"from {began:.0f}; below, a p99 is of one client in one second")
    for step, seconds in sorted(steps.items()):
        print(f"{step * options.step:4} s", describe(seconds))


def describe(spans):
    queries = sum(span["queries"] for span in spans)
    fanout = sum(span["fanout"] * span["queries"] for span in spans) / max(queries, 1)
    p50, p99 = ([span[name] for span in spans] for name in ("p50_ms", "p99_ms"))
    failed = " + ".join(str(sum(span[name] for span in spans)) for name in ("read_errors", "write_errors"))
    return (
        f"{queries:8} queries, fan-out {fanout:5.2f}, p50 {statistics.median(p50):.1f} ms, "
        f"p99 {statistics.median(p99):.1f} (worst {max(p99):.0f}) ms, failed reads + writes {failed}"
    )


def main():
    parts = {part.__name__: part for part in (server, init, ready, gateway, redis, client, cpu, merge)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("role", choices=parts)
    parser.add_argument("--hosts", help="a host's name, with {} for its number")
    parser.add_argument("--first", type=int, default=0, help="the number in the name of server 0's host")
    parser.add_argument("--id", type=int)
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--dir")
    parser.add_argument("--port", type=int, default=7000)
    parser.add_argument("--part", default="0/1")
    parser.add_argument("--at", type=float, default=0, help="when a client, or a reading of CPU, starts")
    parser.add_argument("--seconds", type=float, default=10, help="how long that reading takes")
    parser.add_argument("--redis", action="store_true", help="a client measures Redis on the servers' machines")
    parser.add_argument("--step", type=int, default=10, help="seconds in each merged line")
    parser.add_argument("--program", default=lab.PROGRAM)
    words = sys.argv[1:]
    split = words.index("--") if "--" in words else len(words)
    options, files = parser.parse_known_args(words[:split])
    lab.prepare()
    parts[options.role](options, files + words[split + 1 :])


if __name__ == "__main__":
    main()

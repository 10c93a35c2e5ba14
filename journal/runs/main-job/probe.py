#!/usr/bin/env python3
"""What limits the main job's closed loop: rates, each kind of thread's busy share, and Huddle's counters.

    PYTHONPATH=scripts journal/runs/main-job/probe.py 'NAME PROGRAM [VARIABLE=VALUE...] [--gateway-option=VALUE...]'...

Each program with its variables gets a cluster, and a fresh gateway for each turn, as in scripts/rival.py.
Variables that begin with GATEWAY_ are the gateway's alone, and CLIENTS is the load's.
SLICE sets the time slice of the servers' threads, in microseconds. KNOBS is for a build with knobs.patch.
"""

import argparse
import collections
import contextlib
import ctypes
import os
import statistics
import struct
import subprocess
import time
import urllib.request
from pathlib import Path
from typing import Any

import lab

Counts = collections.Counter[Any]
SCHED_SETATTR = 314
GATEWAY = """query_requests round_trips query_tries queries_repeated queries_held pings redirects retries hedges
bundle_visits bundle_hits bundle_misses copy_hits copies_revoked keys_read feed_items feed_signs writes"""
SERVERS = """bundle_fences bundle_pushed bundle_refilled bundle_revoked check_messages controls peer_messages_sent
reads_met_write reads_sent_to_leader write_entries move_entries"""


def metrics(address: str) -> dict[str, float]:
    lines = urllib.request.urlopen(f"http://{address}/metrics").read().decode().splitlines()
    pairs = (line.rsplit(" ", 1) for line in lines if line[0] != "#")
    return {name.removeprefix("huddle_").removesuffix("_total"): float(value) for name, value in pairs}


def threads(pids: dict[int, str]) -> Counts:
    """Seconds on a core, seconds waiting for one, and time slices, by thread."""
    found: Any = {"seconds": time.monotonic(), "stolen": lab.stolen_seconds()}
    for pid, kind in pids.items():
        for task in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                name = "node" if int(task.name) == pid else "other"
                running, waiting, slices = map(int, (task / "schedstat").read_text().split())
                for what, value in ("on", running / 1e9), ("queued", waiting / 1e9), ("slices", slices):
                    found[what, name if kind == "server" else kind, task.name] = value
    found["all"] = (
        sum(int(it) for at, it in enumerate(Path("/proc/stat").read_text().split()[1:8]) if at not in (3, 4)) / 100
    )
    return Counts(found)


def turn(cluster: Any, words: list[str], options: argparse.Namespace, warmup: int) -> dict[str, float]:
    variables = dict(it.split("=", 1) for it in words if it[0] != "-")
    address, http = (f"127.0.0.1:{port}" for port in lab.free_ports(2))
    command = list(cluster.gateways[0]["command"])
    given = dict(it.split("=") for it in words if it[0] == "-")
    for option, value in ({"--listen": address, "--http": http, "--threads": "8"} | given).items():
        at = command.index(option) if option in command else len(command)
        command[at : at + 2] = option, value
    seen: list[Any] = []
    Path("/tmp/knobs").write_text(variables.get("KNOBS", "16,1,1"))
    attributes = struct.pack("IIQiIQQQ", 48, 0, 0, 0, 0, 1000 * int(variables.get("SLICE", 0)), 0, 0)
    for server in cluster.servers.values():
        for task in os.listdir(f"/proc/{server['pid']}/task"):
            ctypes.CDLL(None).syscall(SCHED_SETATTR, int(task), attributes, 0)

    def counters() -> Counts:
        total: Any = collections.Counter(metrics(http))
        for server in cluster.servers.values() if options.counters else []:
            total.update(metrics(server["http"]))
        return Counts(total)

    def watch() -> None:
        pids = {it["pid"]: "server" for it in cluster.servers.values()} | {gateway.pid: "gateway"}
        first, before = counters(), threads(pids)
        queries = metrics(http)["queries"]
        if shell := os.environ.get("WHILE"):
            servers = ",".join(map(str, list(pids)[:-1]))
            subprocess.run(shell, shell=True, env={**os.environ, "SERVERS": servers, "GATEWAY": str(gateway.pid)})
        else:
            time.sleep(options.seconds - 1.5)
        queries = metrics(http)["queries"] - queries
        after, last = threads(pids), counters()
        after.subtract(before)
        last.subtract(first)
        seen.extend([after, last, queries])

    with subprocess.Popen(
        command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env=os.environ | variables
    ) as gateway:
        try:
            lab.wait_until(lambda: lab.is_ok(f"http://{http}/ready"), "the gateway")
            pace = "--load", "none", "--from", cluster.next_query, "--warmup", warmup, "--seconds", options.seconds
            load = "--gateway", address, "--clients", variables.get("CLIENTS", 64), "--replace"
            run = lab.bench(
                options.driver or cluster.program, options.trace, *load, *pace, on_line=lab.at_second(warmup + 1, watch)
            )
        finally:
            gateway.terminate()
    cluster.next_query = run["next_query"]
    used, counted, queries = seen
    found = {"rate": run["queries_per_second"], "p50": run["p50_ms"], "p99": run["p99_ms"], "fanout": run["fanout"]}
    found |= {"bad": run["errors"] + run["wrong_answers"], "cores": used["all"] / used["seconds"]}
    if options.timeline:
        print(*(round(it["queries"] / 1000) for it in run["timeline"]))
        lines = (line for log in Path(cluster.folder, "logs").iterdir() for line in log.read_text().splitlines())
        print(collections.Counter(line for line in lines if line.startswith("HOT")).most_common(12))
    found["stolen"] = used["stolen"] / used["seconds"]
    found["write_ms"] = 1000 * counted["write_duration_seconds_sum"] / max(1, counted["write_duration_seconds_count"])
    found["read_ms"] = 1000 * counted["query_duration_seconds_sum"] / max(1, counted["query_duration_seconds_count"])
    for kind in "gateway", "node", "other":
        on, queued, slices = (
            [it for key, it in used.items() if key[:2] == (what, kind)] for what in ("on", "queued", "slices")
        )
        found |= {f"{kind}_us": 1e6 * sum(on) / queries, f"{kind}_top": max(on) / used["seconds"]}
        found |= {f"{kind}_queued": 1e6 * sum(queued) / queries, f"{kind}_wakes": sum(slices) / queries}
    if options.counters:
        found["sync_ms"] = (
            1000 * counted["server_sync_duration_seconds_sum"] / max(1, counted["server_sync_duration_seconds_count"])
        )
        for name in GATEWAY.split() + [f"server_{it}" for it in SERVERS.split()]:
            found[name.removeprefix("server_")] = counted[name] / counted["queries"]
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("variants", nargs="+")
    parser.add_argument("--trace", required=True)
    parser.add_argument("--driver", help="the program whose `bench` drives all variants")
    parser.add_argument("--counters", action="store_true")
    parser.add_argument("--timeline", action="store_true", help="print each second's thousands of queries")
    parser.add_argument("--columns", default="")
    for name, default in {"servers": 48, "runs": 1, "seconds": 4, "settle": 15, "warmup": 2}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    lab.prepare()
    with contextlib.ExitStack() as stack:
        clusters: dict[tuple[str, ...], Any] = {}
        variants = {}
        for name, program, *words in map(str.split, options.variants):
            shared = [it for it in words if not it.startswith(("-", "GATEWAY_", "CLIENTS", "SLICE", "KNOBS"))]
            if (key := (program, *shared)) not in clusters:
                before = dict(os.environ)
                os.environ.update(it.partition("=")[::2] for it in shared)
                cluster = clusters[key] = stack.enter_context(lab.Huddle(program, options.servers))
                os.environ.clear()
                os.environ.update(before)
                stack.callback(
                    subprocess.run,
                    ["kill", "-CONT", *(str(it["pid"]) for it in [*cluster.gateways, *cluster.servers.values()])],
                )
                lab.bench(program, options.trace, "--gateway", cluster.addresses, "--load", "read", "--load-only")
                cluster.next_query = 0
                turn(cluster, words, options, max(1, options.settle - options.seconds))
                cluster.freeze()
            variants[name] = clusters[key], words
        runs = collections.defaultdict(list)
        for name, (cluster, words) in [*variants.items()] * options.runs:
            cluster.thaw()
            runs[name].append(turn(cluster, words, options, options.warmup))
            cluster.freeze()
        print(options.trace, options.servers, *runs)
        print("rates", *("/".join(f"{run['rate'] / 1000:.1f}" for run in own) for own in runs.values()))
        for column in options.columns.split() or [*next(iter(runs.values()))[0]][1:]:
            medians = (statistics.median(run[column] for run in own) for own in runs.values())
            print(column, *(f"{it:.0f}" if it >= 100 else f"{it:.3g}" if it >= 1 else f"{it:.2f}" for it in medians))


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""What a visit and a moved item cost the servers, on live traffic. Linux only.

One cluster plays the trace at one rate three times:

  scattered   moves are paused, and every item is still at its home
  moving      moves run
  gathered    moves are paused again, and it replays the queries that it has just gathered

The first and last differ only in fan-out, which gives the cost of a visit. What the second costs
beyond its visits is charged to its moves. Log entries, redirected requests, messages between servers
and log syncs are counted in the same way. `own_estimate` is what the cluster itself had measured while moving.
Set TMPDIR to say where the data goes. It prints one JSON object.
"""

import argparse
import itertools
import json
import re
import time
import urllib.request
from pathlib import Path

import lab

BUDGET = 2_000_000


def log_syncs(server):
    """The log's thread makes one write call for each sync."""
    threads = Path(f"/proc/{server['pid']}/task").iterdir()
    logs = [thread for thread in threads if (thread / "comm").read_text() == "log\n"]
    return sum(int(re.search(r"syscw: (\d+)", (thread / "io").read_text())[1]) for thread in logs)


def totals(server):
    with urllib.request.urlopen(f"http://{server['http']}/metrics") as page:
        metrics = dict(re.findall(r"^huddle_server_(\w+) (\S+)", page.read().decode(), re.MULTILINE))
    return {
        "seconds": time.monotonic(),
        "cpu_us": lab.cpu_seconds(server) * 1e6,
        "requests": int(metrics["requests_total"]),
        "syncs": log_syncs(server),
        "messages": int(metrics["peer_messages_sent_total"]),
        # All three replicas count these.
        "entries": int(metrics["applied_index"]) / 3,
        "moves": int(metrics["items_moved_total"]) / 3,
    }


def play(options, cluster, first_query, warmup_seconds):
    """Returns what one query cost."""
    samples, seconds = [], itertools.count(1)

    def on_line(line):
        if line.startswith("measuring") and next(seconds) in (1, options.seconds - 1):
            samples.append([totals(server) for server in cluster.servers.values()])

    timing = ["--rate", options.rate, "--warmup", warmup_seconds, "--seconds", options.seconds]
    run = bench(options, cluster, "--load", "none", "--from", first_query, *timing, on_line=on_line)
    assert run["wrong_answers"] == 0, run
    costs = {name: run[name] for name in ("fanout", "p50_ms", "p99_ms", "errors")}
    for name in ("cpu_us", "requests", "syncs", "messages", "entries", "moves"):
        rates = ((new[name] - old[name]) / (new["seconds"] - old["seconds"]) for old, new in zip(*samples))
        costs[name] = sum(rates) / options.rate
    return costs


def bench(options, cluster, *more, on_line=None):
    common = ["--gateway", cluster.addresses, "--direct", "--copies", 0, "--clients", options.clients]
    return lab.bench(options.program, options.trace, *common, *more, on_line=on_line)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("trace", help="a file, as from `huddle workload bazaar`, so that 0.2 can play it too")
    parser.add_argument("--program", default=lab.PROGRAM)
    parser.add_argument("--servers", type=int, default=48)
    parser.add_argument("--rate", type=int, default=12_000, help="queries a second")
    parser.add_argument("--clients", type=int, default=32)
    parser.add_argument("--seconds", type=int, default=12)
    parser.add_argument("--warmup", type=int, default=8, help="seconds of moving before it is measured")
    parser.add_argument("--up-arg", action="append", default=[], help="one more word for `huddle up`")
    options = parser.parse_args()
    lab.prepare()
    with lab.Huddle(options.program, options.servers, "--move-budget", BUDGET, *options.up_arg) as cluster:
        cluster.call("HUDDLE.ADMIN", "PAUSE")
        bench(options, cluster, "--load", "read", "--load-only")
        measured_from = options.warmup * options.rate
        scattered = play(options, cluster, measured_from, 2)
        cluster.call("HUDDLE.ADMIN", "RESUME")
        lab.note("moving")
        moving = play(options, cluster, measured_from + (2 + options.seconds) * options.rate, options.warmup)
        own_estimate = cluster.status().get("measured_costs")
        cluster.call("HUDDLE.ADMIN", "PAUSE")
        gathered = play(options, cluster, 2 * measured_from + options.seconds * options.rate, 2)

    def each(name):
        visit = (scattered[name] - gathered[name]) / (scattered["fanout"] - gathered["fanout"])
        without_moves = gathered[name] + visit * (moving["fanout"] - gathered["fanout"])
        return visit, (moving[name] - without_moves) / moving["moves"]

    phases = {"scattered": scattered, "moving": moving, "gathered": gathered}
    report = {phase: {name: round(cost, 3) for name, cost in costs.items()} for phase, costs in phases.items()}
    report["visit_cpu_us"] = round(each("cpu_us")[0], 1)
    report["item"] = {name: round(each(name)[1], 2) for name in ("entries", "requests", "messages", "syncs", "cpu_us")}
    report["own_estimate"] = own_estimate
    print(json.dumps(report))


if __name__ == "__main__":
    main()

"""The row `defaults` of compare.py: Huddle with no options but an ample budget, against hashing.

Every run has a new cluster, and plays the trace from its start in a closed loop, so that Huddle
sees each query once. A run that reaches the end of the trace is made again on a longer one.
"""

import itertools
import json
import os
import re
import subprocess
from pathlib import Path
from statistics import mean, median

import lab

SYSTEMS = ["huddle", "hash", "redis"]
# What each system of Huddle's changes from the defaults.
UP_OPTIONS = {
    "huddle": [],
    "hash": ["--placement", "hash"],
    "no-copies": ["--copies", 0],
    "no-limit": ["--read-limit", "off"],
    "usual-budget": [],
    **{f"price-{visits}": ["--move-price", visits] for visits in (1, 2, 4, 8, 16, 32)},
}
AMPLE_BUDGET = 2_000_000
QUERIES_PER_HOUR = 1_080_000
HOURS_MAX = 24
# Single runs differ by up to a tenth, so a smaller lead over hashing shows nothing.
CLEAR_LEAD = 1.15


def all_workloads(program):
    """The program lists them when it is asked for one that it lacks."""
    refusal = subprocess.run([program, "simulate", "builtin:?", "--servers", "3"], capture_output=True, text=True)
    return re.search(r"there are ([\w, -]+)", refusal.stderr)[1].split(", ")


def start(options, servers, system):
    if system == "redis":
        return lab.Redis(servers)
    budget = [] if system == "usual-budget" else ["--move-budget", AMPLE_BUDGET]
    threads = ["--threads", 1] if options.pin else []
    return lab.Huddle(options.program, servers, *budget, *threads, *UP_OPTIONS[system], *options.up_arg)


def pin(pids, cores):
    """Gives each server a core of its own, and this process and its children the rest."""
    if len(pids) >= len(cores):
        raise SystemExit("--pin needs more cores than servers")
    for pid, core in zip(pids, cores):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            os.sched_setaffinity(int(thread.name), {core})
    os.sched_setaffinity(0, cores[len(pids) :])


def run(options, servers, system, trace):
    readings, status, cores = [], {}, sorted(os.sched_getaffinity(0))
    seconds = itertools.count(1)
    with start(options, servers, system) as cluster:
        if system == "redis":
            pids, target = [process.pid for process in cluster.processes], ["--redis", cluster.addresses]
        else:
            pids = [server["pid"] for server in cluster.servers.values()]
            target = ["--gateway", cluster.addresses, "--direct"]

        def on_line(line):
            if line.startswith("measuring") and next(seconds) in (1, int(options.seconds) - 1):
                readings.append([lab.cpu_seconds({"pid": pid}) for pid in pids])

        if options.pin:
            pin(pids, cores)
        timing = ["--warmup", options.fresh_warmup, "--seconds", options.seconds, "--clients", options.clients]
        result = lab.bench(options.program, trace, *target, "--load", "read", *timing, on_line=on_line)
        os.sched_setaffinity(0, cores)
        if system != "redis":
            status = cluster.status()
    used = [last - first for first, last in zip(readings[0], readings[-1])]
    result["busiest_over_mean_cpu"] = max(used) / mean(used) if len(readings) > 1 else None
    names = "move_price", "measured_costs", "visits_per_second", "observed_share"
    return result | {name: status.get(name) for name in names}


def measure(options, servers, workload):
    hours, rates = options.hours, {}
    for done in range(options.rounds):
        if options.stop_if_clear and done == 1 and rates["huddle"] >= CLEAR_LEAD * rates["hash"]:
            return
        for system in options.systems or SYSTEMS:
            while True:
                trace = f"builtin:{workload},scale={options.scale},seed={options.seed},hours={hours}"
                result = run(options, servers, system, trace)
                hours_played = result["next_query"] / (QUERIES_PER_HOUR * options.scale)
                result["repeated_queries"] = hours_played > hours
                if hours_played <= hours or hours == HOURS_MAX:
                    break
                hours = min(int(1.5 * hours_played) + 1, HOURS_MAX)
                lab.note(f"the trace was too short: trying {hours} hours")
            rates[system] = result["queries_per_second"]
            record = {"row": "defaults", "workload": workload, "servers": servers, "system": system, "result": result}
            with open(options.out, "a") as out:
                print(json.dumps(record), file=out)
            options.records.append(record)
            lab.note(f"{workload} {servers} {system}: {result['queries_per_second']:.0f}/s")


def table(records):
    """Medians. A ratio is taken round by round, and its worst is in brackets."""
    groups = {}
    for record in records:
        systems = groups.setdefault((record["workload"], record["servers"]), {})
        systems.setdefault(record["system"], []).append(record["result"])
    yield [
        *["workload", "servers", "system", "queries/s", "over hash", "over redis", "p99 ms", "write p99 ms"],
        *["fan-out", "moves a query", "price", "observed", "busiest / mean CPU", "errors / wrong"],
    ]
    for (workload, servers), systems in groups.items():
        for system, runs in systems.items():
            repeated = " (queries repeated)" * any(run["repeated_queries"] for run in runs)
            yield [
                *[workload + repeated, servers, system, column(runs, "queries_per_second", 0)],
                *[ratio(runs, systems.get(rival, [])) if rival != system else "-" for rival in ("hash", "redis")],
                *[column(runs, "p99_ms", 1), column(runs, "write_p99_ms", 1), column(runs, "fanout", 1)],
                *[column(runs, "moves_per_query", 2), column(runs, "move_price", 1)],
                *[column(runs, "observed_share", 2), column(runs, "busiest_over_mean_cpu", 2)],
                f"{sum(run['errors'] for run in runs)} / {sum(run['wrong_answers'] for run in runs)}",
            ]


def column(runs, name, digits):
    values = [run[name] for run in runs if run.get(name) is not None]
    return f"{median(values):.{digits}f}" if values else "-"


def ratio(ours, theirs):
    ratios = [one["queries_per_second"] / other["queries_per_second"] for one, other in zip(ours, theirs)]
    return f"{median(ratios):.2f}" + f" ({min(ratios):.2f})" * (len(ratios) > 1) if ratios else "-"

"""The row `defaults` of compare.py: Huddle with no options but an ample budget, against hashing.

With --as-shipped, the budget is each build's default too, and this build's `huddle bench` reads through its gateways.
Every run has a new cluster, and plays the trace from its start in a closed loop, so that Huddle
sees each query once. Each round has the next seed. A run that reaches the end of a built-in trace
is recorded as too short, and made again on a longer one. A trace from a file is played again and again.
"""

import itertools
import json
import os
import re
import subprocess
from pathlib import Path
from statistics import mean

import lab

SYSTEMS = ["huddle", "hash", "redis"]
# What each system of Huddle's changes from the defaults.
UP_OPTIONS = {
    "huddle": [],
    "gateways": [],
    "hash": ["--placement", "hash"],
    "no-limit": ["--read-limit", "off"],
    "usual-budget": [],
    **{f"price-{visits}": ["--move-price", visits] for visits in (1, 2, 4, 8, 16, 32)},
}
AMPLE_BUDGET = 2_000_000
# Redis learns nothing and has no disk, so it only has connections to open.
REDIS_WARMUP_SECONDS_MAX = 3
HOURS_MAX = 24
# Single runs differ by up to a tenth, so a smaller lead over hashing shows nothing.
CLEAR_LEAD = 1.15


def all_workloads(program):
    """The program lists them when it is asked for one that it lacks."""
    refusal = subprocess.run([program, "simulate", "builtin:?", "--servers", "3"], capture_output=True, text=True)
    return re.search(r"there are ([\w, -]+)", refusal.stderr)[1].split(", ")


def start(options, servers, system):
    if system.startswith("redis"):
        return lab.Redis(servers)
    program, *changes = options.earlier.get(system) or [options.program, *UP_OPTIONS[system]]
    changes += ["--move-budget", AMPLE_BUDGET] * (system != "usual-budget" and not options.as_shipped)
    changes += ["--gateways", options.gateways] * (
        (system == "gateways" or options.as_shipped) and "--gateways" not in changes
    )
    changes += ["--threads", 1] * options.pin
    return lab.Huddle(program, servers, *changes, *options.up_arg)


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
        if system.startswith("redis"):
            program, warmup = options.program, min(options.fresh_warmup, REDIS_WARMUP_SECONDS_MAX)
            pids = [process.pid for process in cluster.processes]
            target = ["--redis", cluster.addresses, *["--pre-placed"] * (system == "redis-placed")]
        else:
            program, warmup = options.program if options.as_shipped else cluster.program, options.fresh_warmup
            pids = [server["pid"] for server in cluster.servers.values()]
            target = ["--gateway", cluster.addresses, *["--direct"] * (system != "gateways" and not options.as_shipped)]

        def on_line(line):
            if line.startswith("measuring") and next(seconds) in (1, int(options.seconds) - 1):
                readings.append([lab.cpu_seconds({"pid": pid}) for pid in pids])

        if options.pin:
            pin(pids, cores)
        timing = ["--warmup", warmup, "--seconds", options.seconds, "--clients", options.clients]
        timing += ["--find-peak"] * (system in options.peak_of)
        result = lab.bench(program, trace, *target, "--load", "read", *timing, on_line=on_line)
        os.sched_setaffinity(0, cores)
        if system in UP_OPTIONS:
            status = cluster.status()
    used = [last - first for first, last in zip(readings[0], readings[-1])]
    result["busiest_over_mean_cpu"] = max(used) / mean(used) if len(readings) > 1 else None
    # The search for the peak plays on through the trace.
    result["passes"] = max(phase["passes"] for phase in [result, *result["probes"]])
    names = "move_price", "measured_costs", "visits_per_second", "observed_share"
    return result | {name: status.get(name) for name in names}


def record(options, **fields):
    fields = {"row": "defaults", **fields}
    with open(options.out, "a") as out:
        print(json.dumps(fields), file=out)
    options.records.append(fields)
    lab.note("{workload} {servers} {system}: {result[queries_per_second]:.0f}/s".format(**fields))


def measure(options, servers, workload):
    hours, rates, is_file = options.hours, {}, Path(workload).is_file()
    name = Path(workload).name.split(".")[0]
    for done in range(options.rounds):
        if options.stop_if_clear and done == 1 and rates["huddle"] >= CLEAR_LEAD * rates["hash"]:
            return
        seed = options.seed + done
        for system in options.systems or SYSTEMS:
            while True:
                trace = workload if is_file else f"builtin:{workload},scale={options.scale},seed={seed},hours={hours}"
                result = run(options, servers, system, trace)
                is_too_short = result["passes"] > 1 and not is_file and hours < HOURS_MAX
                label = system + " (too short)" * is_too_short
                record(options, workload=name, servers=servers, system=label, seed=seed, result=result)
                if not is_too_short:
                    break
                hours = min(int(1.5 * hours * result["passes"]) + 1, HOURS_MAX)
            rates[system] = result["queries_per_second"]

"""The row `builds` of compare.py: the servers' CPU for each query, for several builds side by side.

The builds are --program, and each --earlier. All their clusters run at once, at one fixed rate and on
the same trace, so whatever else the machine is doing costs them alike. That shows differences of a
few percent, which alternating runs can't. It says nothing about the peak: the row `defaults` does.

Each run prints a line of JSON. It also says what the mean leader and the mean follower did in a second: wake-ups
of all its threads, messages to other servers, TCP packets to anybody, and those of them that only acknowledge.
"""

import contextlib
import json
import re
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import lab

MOVE_BUDGET = 600_000
GATHERING_SECONDS, WARMUP_SECONDS = 15, 4
SECONDS_MIN = 5  # the counters are read a second after a measurement begins, and two before it ends


def own_megabytes(process):
    with open(f"/proc/{process['pid']}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("RssAnon")) / 1024


def counters(cluster):
    """Whether each server leads, and what it has done so far."""
    sockets = subprocess.run(["ss", "-tinpOH"], capture_output=True, text=True, check=True).stdout.splitlines()
    found = []
    for server in cluster.servers.values():
        with urllib.request.urlopen(f"http://{server['http']}/metrics") as page:
            metrics = dict(re.findall(r"^huddle_server_(\w+?)(?:_total)? (\d+)$", page.read().decode(), re.MULTILINE))
        threads = "".join(path.read_text() for path in Path(f"/proc/{server['pid']}/task").glob("*/status"))
        own_sockets = " ".join(line for line in sockets if f"pid={server['pid']}," in line)
        packets = total(r" segs_out:(\d+)", own_sockets)
        done = {
            "cpu_ms": lab.cpu_seconds(server) * 1000,
            **{name: int(metrics[name]) for name in ("visits", "write_entries", "move_entries", "peer_messages_sent")},
            "wake_ups": total(r"\nvoluntary_ctxt_switches:\s+(\d+)", threads),
            "packets": packets,
            "bare_acks": packets - total(r" data_segs_out:(\d+)", own_sockets),
        }
        found.append((metrics["leads"] == "1", done))
    return time.monotonic(), found


def total(pattern, text):
    return sum(map(int, re.findall(pattern, text)))


def mean_rates(first, last, leads):
    pairs = [(before, after) for (_, before), (role, after) in zip(first[1], last[1]) if role == leads]
    seconds = (last[0] - first[0]) * len(pairs)
    return {name: round(sum(after[name] - before[name] for before, after in pairs) / seconds, 1) for name in pairs[0][0]}


def bench(options, trace, cluster, *more, on_line=None):
    clients = ["--gateway", cluster.addresses, "--clients", options.clients] + ["--direct"] * (not options.by_gateways)
    return lab.bench(cluster.program, trace, *clients, "--rate", options.rate, *more, on_line=on_line)


def play(options, trace, cluster, number):
    """One round's figures."""
    marks, seconds = [], max(SECONDS_MIN, round(options.seconds))

    def on_line(line):
        if line.split()[:2] in (["measuring", str(WARMUP_SECONDS + 1)], ["measuring", str(WARMUP_SECONDS + seconds - 2)]):
            marks.append(counters(cluster))

    first_query = options.rate * (GATHERING_SECONDS + number * (WARMUP_SECONDS + seconds))
    timing = ["--load", "none", "--from", first_query, "--warmup", WARMUP_SECONDS, "--seconds", seconds]
    run = bench(options, trace, cluster, *timing, on_line=on_line)
    leader, follower = mean_rates(*marks, leads=True), mean_rates(*marks, leads=False)
    cpu_ms = (leader["cpu_ms"] + 2 * follower["cpu_ms"]) * (len(cluster.servers) // 3)
    figures = "fanout", "moves_per_query", "p50_ms", "p99_ms", "write_p50_ms", "write_p99_ms", "errors", "wrong_answers"
    return {
        "server_cpu_us": round(1000 * cpu_ms / options.rate),
        **{name: round(run[name], 3) for name in figures},
        **{name: run.get(name) for name in lab.COSTS},
        "leader": leader,
        "follower": follower,
        "most_own_mb": round(max(map(own_megabytes, cluster.servers.values())), 1),
    }


def start(options, servers, program, *up_options):
    settings = ["--move-budget", MOVE_BUDGET, "--gateways", options.gateways if options.by_gateways else 1]
    return lab.Huddle(program, servers, *settings, *options.up_arg, *up_options)


def measure(options, servers, workload):
    """The workload is scaled to the cluster, so that each cell has as much to hold as at 399 servers."""
    builds = {"huddle": [options.program], **options.earlier}
    trace = f"builtin:{workload},scale={servers / 399:.2f},seed={options.seed},hours={options.hours}"
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(builds)) as pool:
        clusters = [stack.enter_context(start(options, servers, *words)) for words in builds.values()]
        gathering = ["--load", "read", "--warmup", 0, "--seconds", GATHERING_SECONDS]
        list(pool.map(lambda cluster: bench(options, trace, cluster, *gathering), clusters))
        for number in range(options.rounds):
            results = list(pool.map(lambda cluster: play(options, trace, cluster, number), clusters))
            for name, result in zip(builds, results):
                print(json.dumps({"build": name, "workload": workload, "servers": servers, **result}), flush=True)
            if any(result["wrong_answers"] for result in results):
                raise SystemExit("there were wrong answers")

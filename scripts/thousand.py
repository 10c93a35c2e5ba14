#!/usr/bin/env python3
"""A large cluster on one machine, while parts of it die.

  tenth        `tallow` from a cold start. Halfway, one server in each of three cells in ten is killed for good.
               Run it alone.
  churn        `tallow` through many gateways, while 1% of the servers are killed and restarted
               every minute. Compares the fan-out with the simulator's, and then runs the audit.
  headless     reads and writes while all three of the coordinator's hosts are dead.

Set TMPDIR to say where the data goes. Each row prints one JSON object.
"""

import argparse
import contextlib
import json
import random
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import lab

AUDIT = Path(__file__).resolve().parents[1] / "checks" / "independent-audit"
ITEMS, QUERIES_PER_HOUR = 2_000_000, 1_080_000
SLACK = 0.25
QUERIES_PER_MOVE = 6
DOWN_SECONDS = 3


@contextlib.contextmanager
def killing(cluster):
    """Kills and restarts one server after another, and lists them."""
    stop, victims = threading.Event(), []
    interval = 60 / (len(cluster.servers) / 100)

    def strike():
        while not stop.wait(max(interval - DOWN_SECONDS, 0)):
            victims.append(random.choice(list(cluster.servers)))
            cluster.signal(victims[-1], signal.SIGKILL)
            time.sleep(DOWN_SECONDS)
            cluster.restart(victims[-1])

    thread = threading.Thread(target=strike)
    thread.start()
    try:
        yield victims
    finally:
        stop.set()
        thread.join()


def audit_of(options, cluster):
    """Runs the audit's clients for a minute, and returns its verdicts on their record."""
    with tempfile.TemporaryDirectory() as record:
        load = ["--gateways", cluster.addresses, "--record", record, "--seconds", "60", "--no-census"]
        subprocess.run([AUDIT / "load.py", *load], check=True)
        check = subprocess.run([AUDIT / "check.py", record, "--no-census"], stdout=subprocess.PIPE, text=True)
    resume = [options.program, "admin", "--gateway", cluster.addresses.split(",")[0], "resume"]
    subprocess.run(resume, stdout=subprocess.DEVNULL, check=True)  # the audit pauses moves for its last reads
    return {"kept": check.returncode == 0, "report": check.stdout.splitlines()}


def churn(options, cluster, bench):
    half = QUERIES_PER_HOUR * options.scale / options.rate / 2
    with killing(cluster) as victims:
        run = bench("--rate", options.rate, "--warmup", half, "--seconds", half, "--read-back")
        lab.note(f"fan-out {run['fanout']:.2f}")
        audit = audit_of(options, cluster)
    model = ["--servers", options.servers, "--rate", options.rate, "--routers", options.gateways, "--slack", SLACK]
    model += ["--move-budget", options.budget, "--value-bytes", options.value_bytes]
    command = [options.program, "simulate", options.trace, *model, "--json"]
    simulated = json.loads(subprocess.check_output(list(map(str, command))))
    return summary(run) | {"kills": len(victims), "simulated": simulated, "audit": audit}


def headless(options, cluster, bench):
    hosts = cluster.status()["coordinator"]["servers"]
    for host in hosts:
        cluster.signal(host, signal.SIGKILL)
    run = bench("--rate", options.rate / 10, "--warmup", 0, "--seconds", 300, "--read-back")
    for host in hosts:
        cluster.restart(host)
    started = time.monotonic()
    lab.wait_until(lambda: cluster.status()["coordinator"]["up"], "the coordinator")
    return summary(run) | {"coordinator_back_seconds": round(time.monotonic() - started, 1)}


def tenth(options: argparse.Namespace, cluster: lab.Huddle, bench: Callable[..., Any]) -> dict[str, Any]:
    cells: dict[int, list[int]] = {}
    for server in cluster.servers.values():
        if server["cell"] is not None:
            cells.setdefault(server["cell"], []).append(server["id"])
    victims = [random.choice(it) for it in random.sample(list(cells.values()), options.servers // 10)]

    def kill() -> None:
        for victim in victims:
            cluster.signal(victim, signal.SIGKILL)

    times = "--warmup", 0, "--seconds", options.seconds
    run = bench("--rate", options.rate, *times, "--read-back", on_line=lab.at_second(options.seconds // 2, kill))
    spans = [run["timeline"][at : at + 10] for at in range(0, options.seconds, 10)]
    return summary(run) | {
        f"{name}_every_10_seconds": [round(sum(second[name] for second in span) / len(span), 1) for span in spans]
        for name in ("queries", "p99_ms", "write_errors")
    }


def summary(run):
    names = ["queries", "writes", "fanout", "moves_per_query", "p50_ms", "p99_ms", "wrong_answers", "read_back_errors"]
    names += lab.COSTS
    failed = {name: sum(second[name] for second in run["timeline"]) for name in ("read_errors", "write_errors")}
    fanouts = [round(second["fanout"], 1) for second in run["timeline"][::20]]
    return {name: run[name] for name in names} | failed | {"fanout_every_20_seconds": fanouts}


def main():
    rows = {row.__name__: row for row in (tenth, churn, headless)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rows", default="churn,headless")
    parser.add_argument("--seconds", type=int, default=180, help="of the row tenth")
    parser.add_argument("--servers", type=int, default=1000)
    parser.add_argument("--gateways", type=int, default=40)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--rate", type=int, default=1500, help="queries a second")
    parser.add_argument("--value-bytes", type=int, default=256)
    parser.add_argument("--no-bundles", action="store_true")
    parser.add_argument("--program", default=lab.PROGRAM)
    options = parser.parse_args()
    options.trace = f"builtin:tallow,scale={options.scale},hours=1"
    options.budget = options.rate * 60 // QUERIES_PER_MOVE
    lab.prepare()

    capacity = lab.capacity(ITEMS * options.scale, options.value_bytes, options.servers, SLACK)
    settings = ["--move-budget", options.budget, "--capacity", capacity]
    settings += ["--server-arg=--bundle-memory=0"] * options.no_bundles
    gateways = ["--gateways", options.gateways, "--gateway-arg=--threads=1"]
    with lab.Huddle(options.program, options.servers, *settings, *gateways) as cluster:
        lab.note("ready")

        def bench(*more, load="none", on_line=None):
            clients = ["--gateway", cluster.addresses, "--clients", options.gateways]
            values = ["--load", load, "--value-bytes", options.value_bytes]
            return lab.bench(options.program, options.trace, *clients, *values, *more, on_line=on_line)

        bench("--load-only", load="all")
        for row in options.rows.split(","):
            print(json.dumps({"row": row} | rows[row](options, cluster, bench)), flush=True)


if __name__ == "__main__":
    main()

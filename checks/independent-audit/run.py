#!/usr/bin/env python3
"""Audits Huddle from outside, on this machine: `run.py target/release/huddle`.

Each scenario starts a cluster, loads it with recording clients, breaks it, and checks the record.
Records, logs and the list of faults stay in --dir. It needs Linux; Counting fan-out needs tcpdump and root.
`cut_off` needs nft, and a network of its own: `unshare -n sh -c "ip link set lo up; run.py ..."`.
`thousand` needs about 8 GB of memory.
"""

import argparse
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import changing
import faults
import harder
import heavy
import network
import scenarios
from check import Audit, report
from cluster import Cluster, wait_for
from record import SECRETS, lines_of
from scenarios import COMEBACK_SECONDS

HERE = Path(__file__).parent
MODULES = scenarios, harder, changing, heavy, network
SCENARIOS = {scenario.__name__: scenario for module in MODULES for scenario in module.ALL}


class Run:
    """One cluster under load. Two gateways keep copies, and the third makes quorum reads."""

    def __init__(self, options, folder):
        self.options, self.folder, self.record = options, folder, folder / "record"
        self.rng = random.Random(f"{options.seed} {folder.name}")
        self.cluster = self.load = None
        self.verdicts, self.counts = {}, {"faults": 0}
        self.record.mkdir(parents=True)

    def start(self, *arguments):
        arguments = ["--gateways", 3, "--copies", 200, *arguments]
        self.cluster = Cluster(self.options.program, self.folder / "cluster", self.options.port, arguments)
        quorum = self.cluster.gateways[2]
        quorum.stop()
        quorum.command += ["--reads", "quorum"]
        quorum.start()
        wait_for(quorum.is_ready, COMEBACK_SECONDS)

    def start_load(self, *arguments):
        gateways = ",".join(gateway.address for gateway in self.cluster.gateways)
        command = [sys.executable, HERE / "load.py", "--gateways", gateways, "--record", self.record]
        self.load = subprocess.Popen([*command, "--seed", self.options.seed, "--clients", "8", *arguments])
        time.sleep(5)

    def expect(self, promise, kept, otherwise):
        self.verdicts.setdefault(promise, []).extend([] if kept else [otherwise])

    def inflict(self, fault):
        start = time.monotonic()
        fault(self.cluster, self.rng)
        mended = time.monotonic()
        back = wait_for(lambda: not self.cluster.laggards(), COMEBACK_SECONDS)
        with open(self.folder / "faults.jsonl", "a") as log:
            times = {"start": start, "mended": mended, "ready": time.monotonic()}
            print(json.dumps({"fault": fault.__name__, **times}), file=log)
        self.counts["faults"] += 1
        self.expect("every process comes back by itself (6)", back, f"not after {fault.__name__}")
        if not back:
            raise RuntimeError(f"still waiting for {self.cluster.laggards()}")
        time.sleep(1)

    def inflict_all(self, kinds=faults.ALL):
        """Every fault in turn, in random order, for the time asked."""
        end = time.monotonic() + self.options.seconds
        while True:
            for fault in self.rng.sample(kinds, len(kinds)):
                if time.monotonic() > end:
                    return
                self.inflict(fault)

    def stop_load(self):
        (self.record / "stop").touch()
        if self.load:
            self.expect("the clients ran to the end", self.load.wait() == 0, "see their output")


def perform(scenario, options):
    print(f"\n== {scenario.__name__}: {scenario.__doc__}", flush=True)
    run = Run(options, options.dir / scenario.__name__)
    try:
        try:
            scenario(run)
        except RuntimeError as error:
            run.expect("the scenario ran to its end", False, str(error))
        finally:
            run.stop_load()
        metrics = "".join(gateway.get("/metrics") or "" for gateway in run.cluster.gateways).splitlines()
        hits = [int(line.split()[1]) for line in metrics if line.startswith("huddle_copy_hits_total")]
        run.counts["copy hits since the gateways last started"] = sum(hits)
    finally:
        if run.cluster:
            run.cluster.close()
        os.environ.pop(SECRETS, None)
    panics = [log.name for log in run.folder.glob("cluster/logs/*") if b"panicked" in log.read_bytes()]
    run.expect("no process panics", not panics, str(panics))
    if not run.load:
        return report(run.verdicts, run.counts)
    audit = Audit(lines_of(run.record))
    return report(audit.verdicts() | run.verdicts, dict(audit.counts) | run.counts)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=lambda path: Path(path).resolve(), help="the huddle program")
    parser.add_argument("--only", action="append", choices=SCENARIOS, help="run just this scenario")
    parser.add_argument("--dir", type=Path, help="where to keep everything [default: a temporary folder]")
    parser.add_argument("--port", type=int, default=0, help="the first gateway's port [default: any]")
    parser.add_argument("--seconds", type=float, default=150, help="of faults, in each scenario")
    parser.add_argument("--earlier", help="a huddle program with an earlier disk format, for `strange_folders`")
    parser.add_argument("--seed", default="1")
    options = parser.parse_args()
    options.dir = (options.dir or Path(tempfile.mkdtemp(prefix="huddle-audit-"))).resolve()
    print(f"evidence goes to {options.dir}")
    results = [perform(SCENARIOS[name], options) for name in options.only or SCENARIOS]
    raise SystemExit(0 if all(results) else 1)


if __name__ == "__main__":
    main()

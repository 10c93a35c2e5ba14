"""One run of one scenario: its cluster, its load, its faults and its verdicts."""

import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path

import faults
from check import Audit, report
from cluster import COMEBACK_SECONDS, Cluster, wait_for
from record import Connection, GatewayError, lines_of

HERE = Path(__file__).parent
DEADLINE_SECONDS = 3
FIRST_GROUP = 50_000  # each process has a group id of its own, by which the firewall knows it


class Run:
    """One cluster under load. Two gateways have the default options, and one reads by quorum."""

    def __init__(self, options, folder):
        self.options, self.folder, self.record = options, folder, folder / "record"
        self.rng = random.Random(f"{options.seed} {folder.name}")
        self.cluster = self.load = None
        self.sleeps = {}  # for a gateway's address, from when to when the scenario held it stopped
        self.verdicts, self.counts = {}, {"faults": 0}
        self.takes_census = True
        self.must_fail = []  # the beginnings of the promises that the scenario breaks on purpose
        self.after_each_fault = lambda run: None
        self.record.mkdir(parents=True, exist_ok=True)
        threading.Thread(target=self.watch_machine, daemon=True).start()

    def watch_machine(self):
        """Notes how late a sleeping thread wakes, to tell a stall of the machine from one of the program."""
        name = "longest stall of the audit itself, ms"
        while not (self.record / "stop").exists():
            start = time.monotonic()
            time.sleep(0.05)
            self.counts[name] = max(self.counts.get(name, 0), round(1000 * (time.monotonic() - start - 0.05)))

    def start(self, *arguments, threads=3, program=None):
        arguments = ["--gateways", 3, "--threads", threads, *arguments]
        self.cluster = Cluster(program or self.options.program, self.folder / "cluster", self.options.port, arguments)
        processes = self.cluster.servers + self.cluster.gateways
        self.cluster.gateways[2].command += ["--reads", "quorum"]
        for number, process in enumerate(processes):
            process.group = FIRST_GROUP + number if os.geteuid() == 0 else None
        faults.restart(processes, 0)
        self.await_everyone("the first restart")

    def start_load(self, *arguments, census=True):
        """A census needs the record to hold every key of the cluster."""
        self.takes_census = census
        gateways = ",".join(gateway.address for gateway in self.cluster.gateways)
        command = [sys.executable, HERE / "load.py", "--gateways", gateways, "--record", self.record]
        command += ["--seed", self.options.seed, "--clients", "8", *([] if census else ["--no-census"])]
        self.load = subprocess.Popen([*command, *arguments])
        time.sleep(5)

    def keep_bundled(self, sets, database=0):
        """Until the load stops, orders copies of these sets onto a few servers, beside any that ledgers buy."""

        def order():
            rng = random.Random(self.options.seed)
            while not (self.record / "stop").exists():
                with contextlib.suppress(OSError, GatewayError):
                    connection = Connection(self.cluster.gateways[2].address)
                    connection.call(["SELECT", str(database)])
                    connection.call(
                        ["HUDDLE.BUNDLE", str(rng.choice(range(2, len(self.cluster.servers), 3))), *rng.choice(sets)]
                    )
                time.sleep(0.3)

        threading.Thread(target=order, daemon=True).start()

    def any_gateway(self):
        return random.choice(self.cluster.gateways).address

    def huddle(self, *words, timeout=150):
        """Runs a command of the program to its end."""
        command = [self.options.program, *map(str, words)]
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout, check=False)

    def expect(self, promise, kept, otherwise):
        self.verdicts.setdefault(promise, []).extend([] if kept else [otherwise])

    def put_to_sleep(self, gateway):
        """Stops it, perhaps for longer than its clients wait."""
        gateway.send(signal.SIGSTOP)
        self.sleeps[gateway.address] = time.monotonic(), float("inf")

    def wake(self, gateway):
        self.sleeps[gateway.address] = self.sleeps[gateway.address][0], time.monotonic()
        gateway.send(signal.SIGCONT)

    def excused(self, line):
        """A client that gives up on a gateway that hasn't been awake for a deadline has only lost its connection."""
        start, end = self.sleeps.get(line.get("gateway"), (0, 0))
        is_excused = "broken" in line and line["start"] < end and start < line["end"] < end + DEADLINE_SECONDS
        return line | {"broken": "asleep"} if is_excused else line

    def count(self, name, more=1):
        self.counts[name] = self.counts.get(name, 0) + more

    def await_everyone(self, after):
        back = wait_for(lambda: not self.cluster.laggards(), COMEBACK_SECONDS)
        self.expect("every process comes back by itself (6)", back, f"not after {after}")
        if not back:
            raise RuntimeError(f"still waiting for {self.cluster.laggards()}")

    def inflict(self, fault):
        with open(self.folder / "faults.jsonl", "a") as log:
            print(json.dumps({"fault": fault.__name__, "start": time.monotonic(), "unix": time.time()}), file=log)
        fault(self.cluster, self.rng)
        self.count("faults")
        self.await_everyone(fault.__name__)
        self.after_each_fault(self)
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
    """Prints the verdicts, saves them as `result.json`, and returns whether all were kept."""
    print(f"== {scenario.__name__}: {scenario.__doc__}", flush=True)
    run = Run(options, options.dir / scenario.__name__)
    try:
        try:
            scenario(run)
        except Exception as error:  # the record so far is still worth judging
            traceback.print_exc()
            run.expect("the scenario ran to its end", False, repr(error)[:600])
        run.stop_load()
        hits = [gateway.metric("huddle_bundle_hits_total") or 0 for gateway in run.cluster.gateways]
        run.counts["copy hits since the gateways last started"] = round(sum(hits))
    finally:
        if run.cluster:
            run.cluster.close()
    panics = [log.name for log in run.folder.glob("cluster/logs/*") if b"panicked" in log.read_bytes()]
    run.expect("no process panics", not panics, str(panics))
    verdicts, counts = run.verdicts, dict(run.counts)
    if run.load:
        audit = Audit(map(run.excused, lines_of(run.record)))
        verdicts = audit.verdicts(run.takes_census) | verdicts
        counts = dict(audit.counts) | counts
    if run.must_fail:
        counts |= {f"breaches of '{promise}'": len(found) for promise, found in verdicts.items() if found}
        noticed = tuple(promise for promise, found in verdicts.items() if found)
        missed = [start for start in run.must_fail if not any(promise.startswith(start) for promise in noticed)]
        verdicts = {"the checks notice sabotage": missed}
    (run.folder / "result.json").write_text(json.dumps({"verdicts": verdicts, "counts": counts}))
    return report(verdicts, counts)

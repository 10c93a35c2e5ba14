#!/usr/bin/env python3
"""Measures Huddle against hashing, Redis and a bare socket, on this machine.

Rows:
  steady   sets that never change. Systems: huddle, gateways, hash, redis,
           redis-placed, socket; and if asked for: tls, and watched (the gateways, while a
           dashboard is open and every process is scraped every 5 s).
  tallow   drift and writes. Systems: huddle, hash, baseline (with --baseline),
           and if asked for: gateways, redis, redis-placed.
  moving   70% of Huddle's peak, still against moving at the full budget.
  faults   70% of Huddle's peak, with a follower or a leader killed or paused.
  defaults Huddle with default options and an ample budget, against hash and redis, in a closed
           loop on queries that are never repeated. Only if asked for; see defaults.py.
             compare.py --rows defaults --workloads bazaar --servers 399
             compare.py --rows defaults --workloads all --servers 12,48 --systems huddle,hash --stop-if-clear
             compare.py --rows defaults --workloads tallow,bazaar,flash --servers 12 --pin
  builds   this build and others side by side, at one fixed rate: the servers' CPU, messages and
           packets. Only if asked for; see builds.py. For their peaks, give --earlier to `defaults`.
             compare.py --rows builds --workloads tallow --servers 48 --seconds 12 --earlier 'old OLD'

In the other rows, each system is loaded once, with just the items that the trace reads, and is frozen while the
others run. Runs alternate. Each is appended to --out as a line of JSON, from which
report.py makes the tables and plots. Needs `cargo build --release` and redis-server.
VERBOSE=1 shows every run's progress, and TMPDIR says where the clusters keep their files.
"""

import argparse
import contextlib
import json
import signal
import statistics
import subprocess
import tempfile
import threading
import time
import urllib.request

import builds
import defaults
import lab
import report

SYSTEMS = {
    "steady": ["huddle", "gateways", "hash", "redis", "redis-placed", "socket"],
    "tallow": ["huddle", "hash"],
}
# Systems that differ only in their clients share their servers.
SERVERS_OF = {"gateways": "huddle", "watched": "huddle", "redis-placed": "redis"}
MOVES_PER_QUERY = 1 / 6
# One move per six queries at 60,000 a second. It isn't refitted to each rate: the sliding minute
# would still hold the first gathering, and a lowered budget would stop all moves. Runs report what
# they really moved.
MOVE_BUDGET = 600_000
SHARE_OF_PEAK = 0.7
FAULT_SECOND, PAUSE_SECONDS = 6, 2
SCRAPE_SECONDS = 5
# New routers have 399 connections to open. A moment of closed loop does that without a backlog.
WARM_CLIENTS = ["--settle", 1]


@contextlib.contextmanager
def watching(cluster):
    """Asks for what an open dashboard and Prometheus would, spread over each second."""
    stop, processes = threading.Event(), [*cluster.gateways, *cluster.servers.values()]

    def watch():
        second = 0
        while not stop.is_set():
            urls = [f"http://{cluster.gateways[0]['http']}/dashboard.json"]
            urls += [f"http://{each['http']}/metrics" for each in processes[second % SCRAPE_SECONDS :: SCRAPE_SECONDS]]
            for url in urls:
                due = time.monotonic() + 1 / len(urls)
                urllib.request.urlopen(url).read()
                stop.wait(due - time.monotonic())
            second += 1

    thread = threading.Thread(target=watch)
    thread.start()
    try:
        yield
        assert thread.is_alive(), "a page could not be fetched"
    finally:
        stop.set()
        thread.join()


class Arena:
    """The systems of one size and workload. At most one is awake."""

    def __init__(self, options, servers, workload, stack):
        self.options, self.servers, self.workload, self.stack = options, servers, workload, stack
        self.clusters, self.awake, self.next_query, self.peaks = {}, None, {}, []
        self.trace = [f"builtin:{workload},scale={options.scale},seed={options.seed},hours={options.hours}"]
        self.trace += ["--clients", options.clients, *(["--queries", options.queries] if options.queries else [])]

    def start(self, name):
        if name == "redis":
            return lab.Redis(self.servers)
        options = self.options
        if name == "tls":
            self.certs = ["--certs", self.stack.enter_context(tempfile.TemporaryDirectory())]
            subprocess.run([options.program, "certs", "--dir", self.certs[1]], check=True, capture_output=True)
        return lab.Huddle(
            options.baseline if name == "baseline" else options.program,
            self.servers,
            *["--placement", "hash" if name == "hash" else "adaptive"],
            *["--move-budget", MOVE_BUDGET, "--gateways", options.gateways if name == "huddle" else 1],
            *(self.certs if name == "tls" else []),
            *options.up_arg,
        )

    def wake(self, system):
        name = SERVERS_OF.get(system, system)
        if self.awake is not self.clusters.get(name):
            if self.awake:
                self.awake.freeze()
            if name in self.clusters:
                self.clusters[name].thaw()
        if name not in self.clusters and name != "socket":
            lab.note(f"starting {name} with {self.servers} servers")
            self.clusters[name] = self.stack.enter_context(self.start(name))
        self.awake = self.clusters.get(name)
        return self.awake

    def run(self, system, *options, on_line=None):
        """Carries on in the trace from where these servers' last run ended."""
        cluster = self.wake(system)
        if system == "socket":
            target = ["--bare-socket"]
        elif system.startswith("redis"):
            target = ["--redis", cluster.addresses, *["--pre-placed"] * (system == "redis-placed")]
        else:
            target = ["--gateway", cluster.addresses, *["--direct"] * (system not in ("gateways", "watched"))]
            target += self.certs if system == "tls" else []
        data = system if system.startswith("redis") else SERVERS_OF.get(system, system)
        if data in self.next_query:
            target += ["--load", "none", "--from", self.next_query[data]]
        else:
            learns = data in ("huddle", "baseline", "tls")
            target += ["--load", "read", *["--settle", self.options.settle] * learns]
        program = getattr(cluster, "program", self.options.program)
        began, stolen = time.monotonic(), lab.stolen_seconds()
        with watching(cluster) if system == "watched" else contextlib.nullcontext():
            result = lab.bench(program, *self.trace, *target, *options, on_line=on_line)
        result["stolen_cores"] = (lab.stolen_seconds() - stolen) / (time.monotonic() - began)
        self.next_query[data] = result["next_query"]
        return result

    def record(self, row, system, result):
        record = {"row": row, "servers": self.servers, "system": system, "result": result}
        with open(self.options.out, "a") as out:
            print(json.dumps(record), file=out)
        self.options.records.append(record)
        peak = (result["peak"] or {}).get("rate") or 0
        lab.note(
            f"{row} {self.servers} {system}: {result['queries_per_second']:.0f}/s, p99 {result['p99_ms']:.2f} ms, "
            f"fan-out {result['fanout']:.2f}, {lab.costs(result)}, {result['errors']} errors"
            + (f"; peak {peak:.0f}/s" if peak else "")
        )

    def throughput(self, system):
        timing = ["--warmup", self.options.warmup, "--seconds", self.options.seconds]
        result = self.run(system, *timing, *["--find-peak"] * (not self.options.closed_only))
        self.record(self.workload, system, result)
        if system == "huddle":
            self.peaks.append(result["peak"]["rate"] if result["peak"] else result["queries_per_second"])

    def rate_below_peak(self):
        if not self.peaks and not (self.options.peak and "huddle" in self.next_query):
            self.throughput("huddle")
        return round(SHARE_OF_PEAK * (self.options.peak or statistics.median(self.peaks)))

    def moving(self, moves):
        rate = self.rate_below_peak()
        timing = [*WARM_CLIENTS, "--rate", rate, "--warmup", self.options.warmup, "--seconds", self.options.seconds]
        result = self.run("huddle", *timing, *["--force-moves", rate * MOVES_PER_QUERY] * moves)
        self.record("moving", "moving" if moves else "still", result)

    def fault(self, leads, kills):
        rate, cluster = self.rate_below_peak(), self.wake("huddle")
        victim, struck = cluster.busiest(leads), []

        def strike():
            struck.append(time.time())
            cluster.signal(victim, signal.SIGKILL if kills else signal.SIGSTOP)
            if not kills:
                time.sleep(PAUSE_SECONDS)
                cluster.signal(victim, signal.SIGCONT)

        timing = [*WARM_CLIENTS, "--rate", rate, "--warmup", 3, "--seconds", FAULT_SECOND + PAUSE_SECONDS - 1]
        result = self.run("huddle", *timing, on_line=lab.at_second(FAULT_SECOND, strike))
        result["fault_second"] = int(struck[0] - result["started_unix_seconds"])
        self.record("faults", f"{'leader' if leads else 'follower'} {'killed' if kills else 'paused'}", result)
        if kills:
            cluster.restart(victim)
        lab.wait_until(cluster.is_whole, f"server {victim} to rejoin")


def measure(options, servers, workload):
    rounds = range(options.rounds)
    with contextlib.ExitStack() as stack:
        arena = Arena(options, servers, workload, stack)
        if workload in options.rows:
            baseline = ["baseline"] if options.baseline and workload == "tallow" else []
            for _ in rounds:
                for system in options.systems or SYSTEMS[workload] + baseline:
                    arena.throughput(system)
        if workload == options.under and "moving" in options.rows:
            for _ in rounds:
                for moves in (False, True):
                    arena.moving(moves)
        if workload == options.under and "faults" in options.rows:
            for _ in rounds:
                for leads, kills in [(False, True), (False, False), (True, True), (True, False)]:
                    arena.fault(leads, kills)


def listed(text):
    return text.split(",")


def names(allowed):
    def parse(text):
        if not set(text.split(",")) <= set(allowed):
            raise argparse.ArgumentTypeError(f"choose from {', '.join(allowed)}")
        return text.split(",")

    return parse


def parse_options():
    rows = ["steady", "tallow", "moving", "faults"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--servers", type=lambda text: [int(size) for size in text.split(",")], default=[12, 48, 120, 399])
    add("--rows", type=names([*rows, "defaults", "builds"]), default=rows)
    add("--workloads", default="bazaar", help="of the last two rows, with commas, or all; defaults takes files too")
    add("--fresh-warmup", type=float, default=15, help="seconds before each run of the row defaults (15)")
    add("--as-shipped", action="store_true", help="in that row, keep the default budget, and read through gateways")
    add("--pin", action="store_true", help="in that row, give each server a core of its own")
    add("--stop-if-clear", action="store_true", help="in that row, play one round if Huddle leads hashing by 15%%")
    add("--peak-of", type=listed, default=[], metavar="SYSTEMS", help="in that row, search for these systems' peaks")
    add("--earlier", action="append", default=[], help="one more build for those two rows: 'NAME PROGRAM [UP OPTIONS]'")
    add("--rate", type=int, default=1500, help="queries a second in the row builds (1500)")
    add("--by-gateways", action="store_true", help="in that row, read through --gateways gateways, not the library")
    add("--systems", type=listed, help="default: each row's own")
    add("--rounds", type=int, default=3, help="runs of each system (3)")
    add("--seconds", type=float, default=5, help="of each measurement, and of each rate that is tried (5)")
    add("--warmup", type=float, default=3, help="seconds before each run (3)")
    add("--settle", type=float, default=60, help="the most seconds that Huddle gets to gather at first (60)")
    add("--closed-only", action="store_true", help="skip the search for the peak")
    add("--peak", type=float, help="Huddle's peak, if it is known, for the rows moving and faults")
    add("--under", choices=SYSTEMS, default="steady", help="the workload of those two rows (steady)")
    add("--scale", type=float, default=1, help="of the workloads (1)")
    add("--seed", type=int, default=1)
    add("--hours", type=int, default=2, help="the trace's length; at its end it starts again (2)")
    add("--queries", type=int, help="use only the trace's first queries, which makes less to load")
    add("--clients", type=int, default=32)
    add("--gateways", type=int, default=2)
    add("--up-arg", action="append", default=[], help="one more word for huddle up: --up-arg=--read-limit=N")
    add("--program", default=lab.PROGRAM)
    add("--baseline", metavar="PROGRAM", help="an earlier huddle, measured with its own client library")
    add("--out", default="results.jsonl")
    options = parser.parse_args()
    options.earlier = {name: words for name, *words in map(str.split, options.earlier)}
    systems = {*SYSTEMS["steady"], "baseline", "tls", "watched", *defaults.UP_OPTIONS, *options.earlier}
    if not {*(options.systems or []), *options.peak_of} <= systems:
        parser.error(f"the systems are {', '.join(sorted(systems))}")
    if "baseline" in (options.systems or []) and not options.baseline:
        parser.error("the system baseline needs --baseline")
    if options.stop_if_clear and not {"huddle", "hash"} <= set(options.systems or defaults.SYSTEMS):
        parser.error("--stop-if-clear needs the systems huddle and hash")
    options.records = []
    return options


def main():
    options = parse_options()
    lab.prepare()
    try:
        for servers in options.servers:
            for workload in SYSTEMS:
                measure(options, servers, workload)
            is_all = options.workloads == "all"
            for workload in defaults.all_workloads(options.program) if is_all else options.workloads.split(","):
                if "defaults" in options.rows:
                    defaults.measure(options, servers, workload)
                if "builds" in options.rows:
                    builds.measure(options, servers, workload)
    finally:
        print(report.brief(options.records))
    if any(record["result"]["wrong_answers"] for record in options.records):
        raise SystemExit("there were wrong answers")


if __name__ == "__main__":
    main()

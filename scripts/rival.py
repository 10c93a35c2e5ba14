#!/usr/bin/env python3
"""Measures Huddle beside Redis behind twemproxy, and beside earlier programs, on this machine, in alternating runs.

    scripts/rival.py target/release/huddle --servers 48 --trace builtin:bazaar,scale=0.3,hours=5 --earlier 0.5=OLD

Each turn is a closed loop, and then a fixed rate. All systems stay loaded throughout, and those that aren't being
measured are stopped. Each Huddle first runs for --settle seconds, so that it gathers, and has a new gateway for
each turn. Every program has its own defaults, and the first one's `bench` drives them all and checks every answer.

Redis has no persistence, and runs in two ways: with a shard on every server, and with a third as many shards, as if
each had two replicas. The faster of the two is the rival. Each client uses one twemproxy, which knows every shard.
With --durable a third Redis runs beside them, whose shards do have two replicas, and sync every write. twemproxy
can't pass WAIT on, so there a write waits for one disk, where Huddle's waits for two.

It needs redis-server and nutcracker. It fails if an answer was wrong, or if a Huddle saw the trace's end.
"""

import argparse
import collections
import contextlib
import json
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import lab
from durable_redis import DurableRedis
from machines_report import add_up, quantile_ms

Figures = dict[str, float]
Turn = dict[str, Figures]
# The names of `bench`'s figures of a whole cluster. A program that doesn't count one has none.
CLUSTER_FIGURES = {
    "waited_for": "servers_waited_for",
    "requests": "requests_per_query",
    "moved": "moves_per_query",
    "copied": "copies_per_query",
    "keyless": "keyless_messages_per_query",
}
# Each column of the report, and its decimal places.
COLUMNS = {
    **{"rate": 0, "p50": 2, "p99": 1, "write_p99": 1, "servers_cpu": 0, "front_cpu": 0},
    **{"fanout": 2, "waited_for": 1, "requests": 1, "moved": 2, "copied": 2, "keyless": 1, "busiest": 1, "errors": 0},
}
# Several processes of clients must each draw the trace before they start together.
CLIENTS_START_SECONDS = 4


class System:
    """Servers, the processes in front of them, and the options with which each process of clients reaches those."""

    def __init__(self, options: argparse.Namespace, cluster: Any, servers: list[int]) -> None:
        self.options, self.cluster, self.servers = options, cluster, servers
        self.front: list[int] = []
        self.targets: list[list[str]] = []
        self.next_query, self.passes, self.wrong_answers = 0, 0.0, 0

    @contextlib.contextmanager
    def serving(self) -> Iterator[None]:
        yield

    def clients(self, *words: object, on_line: Any = None) -> list[Any]:
        options, parts = self.options, len(self.targets)

        def play(part: int) -> Any:
            share = [*self.targets[part], "--part", f"{part}/{parts}", "--clients", options.clients // parts]
            data = ["--value-bytes", options.value_bytes, "--replace"]
            return lab.bench(options.program, options.trace, *share, *data, *words, on_line=None if part else on_line)

        with ThreadPoolExecutor(parts) as pool:
            return list(pool.map(play, range(parts)))

    def load(self) -> None:
        self.clients("--load", "read", "--load-only")

    def counters(self) -> Figures:
        groups = {"servers_cpu": self.servers, "front_cpu": self.front}
        now = {"time": time.monotonic(), "stolen": lab.stolen_seconds()}
        return now | {name: sum(lab.cpu_seconds({"pid": pid}) for pid in pids) for name, pids in groups.items()}

    def run(self, warmup: int, seconds: int, rate: int = 0) -> Figures:
        marks, parts = [], len(self.targets)

        def on_line(line: str) -> None:
            # The last second's line may come after the clients have stopped, so it isn't used.
            said = line.split()
            if said[:1] in (["warm-up"], ["measuring"]) and int(said[1]) in (warmup, warmup + seconds - 1):
                marks.append(self.counters())

        words = ["--load", "none", "--from", self.next_query, "--warmup", warmup, "--seconds", seconds, "--histograms"]
        words += ["--rate", rate // parts] if rate else []
        words += ["--start-at", int(time.time() + CLIENTS_START_SECONDS)] if parts > 1 else []
        results = self.clients(*words, on_line=on_line)
        self.next_query, self.passes = results[0]["next_query"], results[0]["passes"]
        self.wrong_answers += sum(it["wrong_answers"] for it in results)
        return figures(results, warmup, seconds, {name: marks[-1][name] - marks[0][name] for name in marks[0]})

    def turn(self) -> Turn:
        options = self.options
        self.cluster.thaw()
        with self.serving():
            closed = self.run(options.warmup, options.seconds)
            fixed = self.run(1, options.seconds, options.rate)
        self.cluster.freeze()
        return {"closed": closed, "fixed": fixed}


class Huddle(System):
    def __init__(self, stack: contextlib.ExitStack, options: argparse.Namespace, program: str) -> None:
        cluster = stack.enter_context(lab.Huddle(program, options.servers))
        super().__init__(options, cluster, [it["pid"] for it in cluster.servers.values()])
        self.targets = [["--gateway", cluster.addresses]]
        self.load()
        with self.serving():
            lab.note(f"{program} settled at a fan-out of {self.run(options.settle - 1, 2)['fanout']:.2f}")
        cluster.freeze()

    @contextlib.contextmanager
    def serving(self) -> Iterator[None]:
        """A new gateway, so that nothing is left from an earlier turn."""
        address, http = (f"127.0.0.1:{port}" for port in lab.free_ports(2))
        command = list(self.cluster.gateways[0]["command"])
        for option, value in {"--listen": address, "--http": http, "--threads": str(self.options.proxies)}.items():
            at = command.index(option) if option in command else len(command)
            command[at : at + 2] = option, value
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as gateway:
            try:
                lab.wait_until(lambda: lab.is_ok(f"http://{http}/ready"), "the gateway")
                self.front, self.targets = [gateway.pid], [["--gateway", address]]
                yield
            finally:
                gateway.terminate()


class Redis(System):
    def __init__(self, stack: contextlib.ExitStack, options: argparse.Namespace, servers: lab.Redis) -> None:
        cluster = stack.enter_context(servers)
        super().__init__(options, cluster, [it.pid for it in cluster.processes])
        for _ in range(options.proxies):
            address, pid = stack.enter_context(lab.twemproxy(cluster))
            self.front.append(pid)
            self.targets.append(["--redis", address])
        self.load()
        cluster.freeze()


def figures(results: list[Any], warmup: int, seconds: int, used: Figures) -> Figures:
    """Adds up the processes of clients. `used` is the counters' growth in all measured seconds but the last."""
    measured = [second for it in results for second in it["timeline"][warmup:]]
    counted = sum(second["queries"] for it in results for second in it["timeline"][warmup:][: seconds - 1])
    queries, first = max(1, counted / (seconds - 1) * used["time"]), results[0]
    reads, writes = (add_up(second[kind] for second in measured) for kind in ("read_waits", "write_waits"))
    starts = [it["started_unix_seconds"] for it in results]
    run = {
        "rate": sum(it["queries_per_second"] for it in results),
        "p50": quantile_ms(reads, 0.5),
        "p99": quantile_ms(reads, 0.99),
        "write_p99": quantile_ms(writes, 0.99),
        **{name: used[name] * 1e6 / queries for name in ("servers_cpu", "front_cpu")},
        "errors": sum(it["errors"] for it in results),
        "stolen_cores": used["stolen"] / used["time"],
        "seconds_apart": max(starts) - min(starts),
    }
    if first["mean_server_reads"]:
        run |= {"fanout": first["fanout"], "busiest": first["busiest_server_reads"] / first["mean_server_reads"]}
        run |= {name: first[field] for name, field in CLUSTER_FIGURES.items() if first[field] is not None}
    return run


def summary(runs: list[Figures], column: str) -> str:
    values = [run[column] for run in runs if column in run]
    if not values:
        return "-"
    worst, places = min(values) if column == "rate" else max(values), COLUMNS[column]
    return f"{statistics.median(values):,.{places}f} ({worst:,.{places}f})"


def report(systems: dict[str, System], turns: dict[str, list[Turn]]) -> None:
    print("Each figure is the median run's, with the worst in brackets. Waits are in ms, and CPU is in µs a query.")
    print("The servers waited for, requests, items moved and copied, and keyless messages are for one query.")
    print("The busiest load is over the mean.")
    for pace in "closed", "fixed":
        print(f"\n| {pace} | {' | '.join(COLUMNS)} |\n|---{'|---' * len(COLUMNS)}|")
        for name, own in turns.items():
            print(f"| {name} | {' | '.join(summary([it[pace] for it in own], column) for column in COLUMNS)} |")
    rates = {name: statistics.median(it["closed"]["rate"] for it in own) for name, own in turns.items()}
    rival = max(rate for name, rate in rates.items() if isinstance(systems[name], Redis))
    print()
    for name, system in systems.items():
        stolen = max(run["stolen_cores"] for turn in turns[name] for run in turn.values())
        print(f"{name}: {rates[name] / rival:.2f} of the rival's rate, {system.wrong_answers} wrong answers, ", end="")
        print(f"{system.passes:.2f} of the trace, up to {stolen:.1f} cores taken by the host")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("program", nargs="?", default=lab.PROGRAM)
    add("--earlier", action="append", default=[], metavar="NAME=PROGRAM", help="one more Huddle that takes turns")
    add("--durable", action="store_true", help="also run a Redis with replicas, which syncs every write")
    add("--servers", type=int, default=12)
    add("--trace", default="builtin:tallow,scale=0.3,hours=3")
    add("--rate", type=int, default=4000, help="the fixed rate, in queries a second")
    add("--runs", type=int, default=3)
    add("--seconds", type=int, default=4, help="measured in each run")
    add("--warmup", type=int, default=4, help="seconds before each closed loop")
    add("--settle", type=int, default=30)
    add("--clients", type=int, default=64)
    add("--value-bytes", type=int, default=2048)
    add("--proxies", type=int, default=8, help="twemproxy has one thread; the gateway gets this many")
    add("--json", type=Path, help="a file for every run's figures")
    options = parser.parse_args()
    if min(options.seconds, options.settle) < 2 or min(options.warmup, options.runs) < 1:
        parser.error("--seconds and --settle must be at least 2, and --warmup and --runs at least 1")
    if not all("=" in it for it in options.earlier):
        parser.error("--earlier takes NAME=PROGRAM")
    return options


def main() -> None:
    options = parse_options()
    lab.prepare()
    programs = {"Huddle": options.program} | dict(it.split("=", 1) for it in options.earlier)
    turns: dict[str, list[Turn]] = collections.defaultdict(list)
    with contextlib.ExitStack() as stack:
        shapes = {f"Redis, {it} shards": lab.Redis(it) for it in (options.servers, options.servers // 3)}
        shapes |= {"durable Redis": DurableRedis(options.servers // 3)} if options.durable else {}
        rivals = {name: Redis(stack, options, servers) for name, servers in shapes.items()}
        huddles = {name: Huddle(stack, options, program) for name, program in programs.items()}
        systems: dict[str, System] = {**huddles, **rivals}
        for _ in range(options.runs):
            for name, system in systems.items():
                turns[name].append(system.turn())
                lab.note(f"{name}: {turns[name][-1]['closed']['rate']:,.0f} queries a second")
                if options.json:
                    options.json.write_text(json.dumps(turns, indent=1))
    report(systems, turns)
    if any(it.wrong_answers for it in systems.values()):
        sys.exit("there were wrong answers")
    if any(it.passes > 1 for it in huddles.values()):
        sys.exit("a Huddle saw queries twice, which flatters it: give the trace more hours")


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""One full cell, with more data than memory, under the target's share of queries, writes and moves.

    sudo scripts/target_cell.py [--items 15000000] [--value-bytes 2048] [--learn 3600] [--seconds 1200]

It loads the cell, and limits each server's memory to half of its table. The load then runs while the tables learn,
for the time that is judged, and through the death of a replica, which at last starts again with a cold cache. Every
answer is checked. It exits with 1 if one is wrong, or if the judged time or the death has an error or a p99 over 10 ms.

Each item is in one read group of 133, and a query reads three quarters of that. Half of the queries go round all
groups, and the others favour a few. Groups move to a second cell, which starts empty, and soon back.
TMPDIR says where the data goes. It needs about four times the items' bytes.
"""

import argparse
import contextlib
import itertools
import os
import random
import re
import shutil
import signal
import statistics
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import lab
from background import own_megabytes
from large_cell import forget_files
from memory_limit import default_parent, memory_groups

GROUP_ITEMS, QUERIES_PER_WRITE, QUERIES_PER_MOVE, P99_MS_MAX = 133, 10, 6, 10
SECONDS_AWAY, WARMUP_SECONDS = 5, 3
Server = dict[str, Any]


def keys_of_first_cell(cluster: lab.Huddle) -> Iterator[str]:
    connection = lab.Connection(cluster.addresses)
    for first in itertools.count(0, 1000):
        keys = [f"k{number}" for number in range(first, first + 1000)]
        yield from (key for key, cell in zip(keys, connection.call("HUDDLE.LOCATE", *keys), strict=True) if cell == "0")


def trace_lines(groups: list[str]) -> Iterator[str]:
    """Each round leaves out another quarter of each group."""
    for quarter in range(4):
        for each in random.sample(groups, len(groups)):
            favoured = groups[int(len(groups) ** random.random()) - 1]
            for group, left_out in (each, quarter), (favoured, random.randrange(4)):
                query = group.split()
                del query[left_out::4]
                yield " ".join(query) + "\n"
                if random.randrange(QUERIES_PER_WRITE) == 0:
                    yield f"!set {random.choice(query)}\n"


@contextlib.contextmanager
def moving(cluster: lab.Huddle, groups: list[str], items_per_second: float) -> Iterator[None]:
    """Moves so many items out of the first cell, and as many back."""
    stopped = threading.Event()

    def visit(keys: list[str]) -> None:
        connection = lab.Connection(cluster.addresses)
        for cell in 1, 0:
            # The report counts the moves that really happened.
            with contextlib.suppress(OSError):
                connection.call("HUDDLE.MOVE", cell, *keys)
            stopped.wait(SECONDS_AWAY * cell)

    def order() -> None:
        while not stopped.wait(GROUP_ITEMS / items_per_second):
            pool.submit(visit, random.choice(groups).split())

    with ThreadPoolExecutor(64) as pool:
        pool.submit(order)
        try:
            yield
        finally:
            stopped.set()


def table_bytes(server: Server) -> int:
    return max(path.stat().st_size for path in Path(server["dir"]).rglob("table-*"))


def usage(cluster: lab.Huddle, servers: list[Server]) -> list[float]:
    """Seconds, moves, CPU seconds, bytes read and written, the whole disk's reads and their ms, and nodes' faults."""
    device = os.stat(cluster.folder).st_dev
    disk = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    io = "".join(Path(f"/proc/{it['pid']}/io").read_text() for it in servers)
    stats = [Path(f"/proc/{it['pid']}/task/{it['pid']}/stat").read_text() for it in servers]
    return [
        time.monotonic(),
        cluster.status()["moves"],
        sum(map(lab.cpu_seconds, servers)),
        sum(map(int, re.findall(r"\nread_bytes: (\d+)", io))),
        sum(map(int, re.findall(r"\nwrite_bytes: (\d+)", io))),
        int(disk[0]),
        int(disk[3]),
        sum(int(it.rsplit(")", 1)[1].split()[9]) for it in stats),
    ]


class Cell:
    """The first cell of a cluster, and its load."""

    def __init__(self, cluster: lab.Huddle, options: argparse.Namespace) -> None:
        self.cluster, self.options, self.next_query, self.wrong_answers = cluster, options, 0, 0
        self.servers = [cluster.servers[it["id"]] for it in cluster.status()["servers"] if it["cell"] == 0]
        keys = keys_of_first_cell(cluster)
        self.groups = [" ".join(itertools.islice(keys, GROUP_ITEMS)) for _ in range(0, options.items, GROUP_ITEMS)]
        with Path(cluster.folder, "trace").open("w") as file:
            file.writelines(trace_lines(self.groups))

    def bench(self, *words: object, on_line: Callable[[str], None] | None = None) -> dict[str, Any]:
        common = "--gateway", self.cluster.addresses, "--direct", "--value-bytes", self.options.value_bytes
        trace = Path(self.cluster.folder, "trace")
        return dict(lab.bench(self.options.program, trace, *common, *words, on_line=on_line))

    def play(self, name: str, seconds: int, event: Callable[[], object] = int, spared: Server | None = None) -> bool:
        """Prints the figures, without those of the `spared` server, and says whether the target held."""
        servers = [it for it in self.servers if it is not spared]
        readings: list[tuple[int, list[float]]] = []
        rate = self.options.learn_rate if name == "learning" else self.options.rate

        def on_line(line: str) -> None:
            if found := re.match(r"measuring +(\d+)", line):
                if (second := int(found[1]) - WARMUP_SECONDS) == 1:
                    stack.enter_context(moving(self.cluster, self.groups, rate / QUERIES_PER_MOVE))
                    stack.callback(stack.enter_context(ThreadPoolExecutor(1)).submit(event).result)
                if second % self.options.line_seconds == 1 and second < seconds - 5 or second == seconds - 1:
                    readings.append((second, usage(self.cluster, servers)))

        words = f"--clients 4 --load none --read-back --rate {rate} --from {self.next_query}".split()
        with contextlib.ExitStack() as stack:
            run = self.bench(*words, "--warmup", WARMUP_SECONDS, "--seconds", seconds, on_line=on_line)
        self.next_query, self.wrong_answers = run["next_query"], self.wrong_answers + run["wrong_answers"]
        p99s = [second["p99_ms"] for second in run["timeline"][-seconds:]]
        for (first, before), (last, after) in itertools.pairwise(readings):
            changes = (it - was for was, it in zip(before, after, strict=True))
            took, moves, cpu, read_bytes, written_bytes, reads, read_ms, faults = changes
            queries = rate * took
            print(
                f"  to {last} s: p99 {statistics.median(p99s[first:last]):.1f} to {max(p99s[first:last]):.0f} ms;",
                f"a query {1e6 * cpu / queries:.0f} us, {reads / queries:.2f} reads",
                f"of {read_ms / max(reads, 1):.1f} ms, {read_bytes / queries / 1e3:.0f} KB;",
                f"a second {moves / took:.0f} moves, {faults / took:.1f} faults,",
                f"{written_bytes / took / 1e6:.0f} MB written",
            )
        errors = run["errors"]
        print(
            f"{name}: {run['queries_per_second']:.0f} queries a second,",
            f"p50 {run['p50_ms']:.1f}, p99 {run['p99_ms']:.1f},",
            f"writes' p99 {run['write_p99_ms']:.0f} ms; {errors} errors, {run['wrong_answers']} wrong",
            flush=True,
        )
        return bool(errors == 0 and run["p99_ms"] <= P99_MS_MAX)

    def comes_back(self, name: str, server: Server, limit: Callable[[int], None]) -> None:
        began = time.monotonic()
        self.cluster.restart(server["id"])
        limit(server["pid"])
        lab.wait_until(lambda: lab.is_ok(f"http://{server['http']}/ready"), "the server", 3600)
        print(f"{name}: ready in {time.monotonic() - began:.1f} s, with {table_bytes(server) / 1e9:.1f} GB", flush=True)

    def back_up(self) -> None:
        began, command = time.monotonic(), [self.options.program, "backup", "--gateway", self.cluster.addresses]
        with subprocess.Popen([*command, "--to", "-"], stdout=subprocess.PIPE) as tool:
            saved_bytes = int(subprocess.check_output(["wc", "-c"], stdin=tool.stdout))
        took = time.monotonic() - began
        print(f"backed up {saved_bytes / 1e9:.2f} GB in {took:.1f} s, with exit code {tool.returncode}", flush=True)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--items", type=int, default=15_000_000)
    parser.add_argument("--value-bytes", type=int, default=2048)
    parser.add_argument("--rate", type=int, default=2250, help="queries a second; writes and moves follow it")
    parser.add_argument("--memory", type=float, default=0.5, help="a server's memory, as a share of its fresh table")
    parser.add_argument("--memory-group", type=Path, default=default_parent(), help="a control group to work under")
    parser.add_argument("--learn", type=int, default=3600, help="seconds of load before those that are judged")
    parser.add_argument("--learn-rate", type=int, default=750, help="three servers share one disk here, so a third")
    parser.add_argument("--seconds", type=int, default=1200)
    parser.add_argument("--death-seconds", type=int, default=120)
    parser.add_argument("--rebuild-seconds", type=int, default=0, help="of load, while that replica is then rebuilt")
    parser.add_argument("--backup-seconds", type=int, default=0, help="of load, while a backup is then thrown away")
    parser.add_argument("--line-seconds", type=int, default=60, help="each line has their median and worst p99")
    parser.add_argument("--program", default=lab.PROGRAM)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    lab.prepare()
    settings = "--capacity", lab.capacity(options.items, options.value_bytes, 3, 0.25), "--move-budget", 10**7
    with (
        memory_groups(options.memory_group, 3) as groups,
        lab.Huddle(options.program, 6, *settings, "--read-limit", "off", "--threads", 3) as cluster,
    ):
        cell = Cell(cluster, options)
        for group, server in zip(groups, cell.servers, strict=True):
            group.add(server["pid"])
        cell.bench("--clients", 8, "--load-only")
        limit_bytes = int(options.memory * max(map(table_bytes, cell.servers)))
        print(f"{len(cell.groups)} groups; each server has {limit_bytes / 1e9:.2f} GB of memory", flush=True)
        for group in groups:
            group.limit(limit_bytes)

        cell.play("learning", options.learn)
        held = cell.play("judged", options.seconds)
        memory, disk = max(map(own_megabytes, cell.servers)), max(map(table_bytes, cell.servers))
        print(f"the largest server: {memory:.0f} MB of its own memory, and a table of {disk / 1e9:.1f} GB")
        leaders = [it["id"] for it in cluster.status()["servers"] if it["leads"]]
        group, victim = next(it for it in zip(groups, cell.servers, strict=True) if it[1]["id"] not in leaders)
        held &= cell.play("death", options.death_seconds, lambda: cluster.signal(victim["id"], signal.SIGKILL), victim)
        forget_files(victim)
        cell.comes_back("cold start", victim, group.add)
        if options.rebuild_seconds:
            cluster.signal(victim["id"], signal.SIGKILL)
            cluster.restarted[victim["id"]].wait()
            shutil.rmtree(victim["dir"])
            cell.play("rebuild", options.rebuild_seconds, lambda: cell.comes_back("rebuilt", victim, group.add), victim)
        if options.backup_seconds:
            cell.play("backup", options.backup_seconds, cell.back_up)
    sys.exit(cell.wrong_answers > 0 or not held)


if __name__ == "__main__":
    main()

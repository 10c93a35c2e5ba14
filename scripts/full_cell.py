#!/usr/bin/env python3
"""Durable writes to one full cell, beside three Redis servers with `appendfsync always` and `WAIT 1`.

    scripts/full_cell.py --items 2500000 target/release/huddle redis

Each system is a build of Huddle, or the word `redis`. They take turns, and every answer is checked. The steps are:

  load      8 clients store every item, 100 at a time
  lone      one client writes one item at a time
  steady    1,000 writes and 750 queries of 110 items a second
  writers   64 clients write one item at a time
  bulk      8 clients overwrite 100 items at a time, beside 750 queries a second
  scarce    with a sixth of the data in memory, new sets are read, and so repacked; then `steady` and `writers`
  rebuild   a follower starts with an empty disk, beside 750 queries a second

All items are read back at the end. `scarce` is only for Huddle, and needs root and Linux 6.5. Redis holds all
in memory, and never rewrites its log. Bytes and CPU are the mean of the three servers. TMPDIR says where the data goes,
and nothing else should write to that disk.
"""

import argparse
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

import lab
from durable_redis import has_saved_its_copy
from full_cell_cache import cache_limit
from full_cell_clients import Client, Items, Load, Tally, Target, every_item, scattered_batches, sets, single_items

STEPS = "lone", "steady", "writers", "bulk", "scarce", "rebuild"
WRITE_RATE, SETS = 1000, 1000
REBUILD_SECONDS_MAX = 3600


class HuddleCell:
    def __init__(self, stack: contextlib.ExitStack, items: Items, program: str) -> None:
        capacity = lab.capacity(items.count, items.value_bytes + 64, 3, 0.5)
        self.cluster = stack.enter_context(lab.Huddle(program, 3, "--capacity", capacity))
        self.target = Target(self.cluster.addresses, items, waits=False)

    def pids(self) -> list[int]:
        return [server["pid"] for server in self.cluster.servers.values()]

    def wipe_follower(self) -> None:
        self.follower = self.cluster.servers[self.cluster.busiest(leads=False)]
        self.cluster.signal(self.follower["id"], signal.SIGKILL)
        time.sleep(2)
        shutil.rmtree(self.follower["dir"])

    def rebuild_follower(self) -> None:
        self.cluster.restart(self.follower["id"])
        lab.wait_until(lambda: lab.is_ok(f"http://{self.follower['http']}/ready"), "a rebuild", REBUILD_SECONDS_MAX)


class RedisCell:
    def __init__(self, stack: contextlib.ExitStack, items: Items) -> None:
        self.stack, self.ports = stack, list(lab.free_ports(3))
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.processes = [self.start(port) for port in self.ports]
        self.target = Target(f"127.0.0.1:{self.ports[0]}", items, waits=True)

    def start(self, port: int) -> subprocess.Popen[bytes]:
        folder, address, is_replica = self.folder / str(port), f"127.0.0.1:{port}", port != self.ports[0]
        folder.mkdir()
        options = f"--port {port} --bind 127.0.0.1 --appendonly yes --appendfsync always --repl-diskless-sync-delay 0"
        options += " --auto-aof-rewrite-percentage 0 --client-output-buffer-limit replica 0 0 0 --rdbcompression no"
        options += f" --replicaof 127.0.0.1 {self.ports[0]}" * is_replica
        command = ["redis-server", "--save", "", *options.split()]
        process = self.stack.enter_context(subprocess.Popen(command, cwd=folder, stdout=subprocess.DEVNULL))
        self.stack.callback(process.kill)
        lab.wait_until(lambda: lab.is_served_by(address, process), "Redis")
        if is_replica:
            lab.wait_until(lambda: has_saved_its_copy(address), "a replica", REBUILD_SECONDS_MAX)
        return process

    def pids(self) -> list[int]:
        return [process.pid for process in self.processes]

    def wipe_follower(self) -> None:
        follower = self.processes.pop()
        follower.kill()
        follower.wait()
        shutil.rmtree(self.folder / str(self.ports[-1]))

    def rebuild_follower(self) -> None:
        self.processes.append(self.start(self.ports[-1]))


def number_after(label: str, path: str) -> int:
    words = Path(path).read_text().split()
    return int(words[words.index(label) + 1])


def cpu_seconds(pid: int) -> float:
    """Unlike lab.cpu_seconds, it counts the threads that have ended."""
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def disk_bytes_written() -> int:
    """By every program. A process's own count has all of a large page in the cache, however little of it changed."""
    device = os.stat(tempfile.gettempdir()).st_dev
    return 512 * int(Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()[6])


class Run:
    """The steps, on one system."""

    def __init__(self, cell: HuddleCell | RedisCell, options: argparse.Namespace) -> None:
        self.cell, self.target, self.seconds, self.query_rate = cell, cell.target, options.seconds, options.query_rate
        self.data_bytes = self.target.items.count * self.target.items.value_bytes
        self.figures: dict[str, float] = {}
        self.failures: Counter[str] = Counter()

    def note(self, name: str, figure: float) -> None:
        self.figures[name] = figure
        lab.note(f"{name}: {shown(figure)}")

    def note_waits(self, name: str, tally: Tally) -> None:
        self.note(f"{name}: p50, ms", tally.wait_ms(0.5))
        self.note(f"{name}: p99, ms", tally.wait_ms(0.99))
        self.failures.update({f"{word} in {name}": count for word, count in tally.failures.items()})

    def usage(self) -> tuple[float, float]:
        pids = self.cell.pids()
        return sum(map(cpu_seconds, pids)) / len(pids), disk_bytes_written() / len(pids)

    def note_writes(self, name: str, before: tuple[float, float], tally: Tally) -> None:
        (cpu, written), items = self.usage(), max(1, tally.items)
        self.note(f"{name}: items a second", tally.rate())
        self.note(f"{name}: CPU for an item, µs", 1e6 * (cpu - before[0]) / items)
        self.note(f"{name}: bytes written for a byte", (written - before[1]) / items / self.target.items.value_bytes)
        self.note_waits(name, tally)

    @contextlib.contextmanager
    def queries(self, name: str) -> Iterator[None]:
        reads = Load(self.target, Client.read, sets(SETS), 16, self.query_rate)
        yield
        self.note_waits(f"{name}, reads", reads.stop())

    def load(self) -> None:
        self.note_writes("load", self.usage(), Load(self.target, Client.write, every_item, 8).finish())

    def lone(self) -> None:
        self.note_writes("lone", self.usage(), Load(self.target, Client.write, single_items, 1).stop(self.seconds / 3))

    def steady(self, name: str = "steady") -> None:
        with self.queries(name):
            writes = Load(self.target, Client.write, single_items, 32, WRITE_RATE)
            self.note_waits(f"{name}, writes", writes.stop(self.seconds))

    def writers(self, name: str = "writers") -> None:
        self.note_writes(name, self.usage(), Load(self.target, Client.write, single_items, 64).stop(self.seconds))

    def bulk(self) -> None:
        with self.queries("bulk"):
            before = self.usage()
            self.note_writes("bulk", before, Load(self.target, Client.write, scattered_batches, 8).stop(self.seconds))

    def rebuild(self) -> None:
        self.cell.wipe_follower()
        with self.queries("rebuild"):
            began = time.monotonic()
            self.cell.rebuild_follower()
            self.note("rebuild: MB a second", self.data_bytes / 1e6 / (time.monotonic() - began))

    def scarce(self) -> None:
        if not isinstance(self.cell, HuddleCell):
            return
        with cache_limit(self.cell.pids(), self.data_bytes // 6):
            self.note_waits("scarce, repacking", Load(self.target, Client.read, sets(2 * SETS), 16).stop(self.seconds))
            self.steady("scarce, steady")
            self.writers("scarce, writers")

    def read_back(self) -> None:
        own_kibibytes = max(number_after("RssAnon:", f"/proc/{pid}/status") for pid in self.cell.pids())
        self.note("a server's own memory, MiB", own_kibibytes / 1024)
        self.note_waits("reading back", Load(self.target, Client.read, every_item, 16).finish())


def shown(figure: float) -> str:
    return f"{figure:,.0f}" if figure >= 100 else f"{figure:.3g}"


def measure(system: str, options: argparse.Namespace) -> Run:
    lab.note(system)
    items = Items(options.items, options.value_bytes)
    with contextlib.ExitStack() as stack:
        run = Run(RedisCell(stack, items) if system == "redis" else HuddleCell(stack, items, system), options)
        for step in "load", *options.steps, "read_back":
            getattr(run, step)()
    return run


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("systems", nargs="*", metavar="SYSTEM", default=[lab.PROGRAM, "redis"])
    parser.add_argument("--items", type=int, default=250_000)
    parser.add_argument("--value-bytes", type=int, default=2048, help="at least 16")
    parser.add_argument("--seconds", type=float, default=20, help="for each step")
    parser.add_argument("--query-rate", type=float, default=750, help="lower it on a small machine")
    parser.add_argument("--runs", type=int, default=1, help="of each system")
    parser.add_argument("--steps", nargs="*", choices=STEPS, default=STEPS, help="those to take after the load")
    options = parser.parse_args()
    lab.prepare()
    runs = defaultdict(list)
    for system in options.systems * options.runs:
        runs[system].append(measure(system, options))
    all_runs = [run for some in runs.values() for run in some]
    print("| |", " | ".join(runs), "|\n" + "|---" * (1 + len(runs)) + "|")
    for name in dict.fromkeys(name for run in all_runs for name in run.figures):
        cells = ["; ".join(shown(run.figures[name]) for run in some if name in run.figures) for some in runs.values()]
        print("|", " | ".join([name, *cells]), "|")
    failures = [sum((run.failures for run in some), Counter[str]()) for some in runs.values()]
    print("| failed requests |", " | ".join(str(dict(some) or 0) for some in failures), "|")
    sys.exit(any(name.startswith("WRONG") or name.endswith("reading back") for some in failures for name in some))


if __name__ == "__main__":
    main()

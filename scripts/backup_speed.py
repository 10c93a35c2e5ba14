#!/usr/bin/env python3
"""Times a backup and a restore, beside what the disk takes for as many bytes.

    scripts/backup_speed.py target/release/huddle --servers 48 --items 1000000 --dir /var/tmp

Each value is half random bytes and half text. The clusters and the file share one disk.
"""

import argparse
import contextlib
import json
import os
import resource
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path

from lab import Connection, call, free_ports

BATCH_ITEMS = 250


@contextlib.contextmanager
def cluster(options: argparse.Namespace) -> Iterator[tuple[list[str], dict[str, list[int]]]]:
    """Yields its gateways' addresses, and its processes by kind."""
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        words = [f"--servers={options.servers}", f"--gateways={options.gateways}", f"--port={next(free_ports(1))}"]
        with subprocess.Popen([options.program, "up", "--dir", folder, *words], stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout and any(line.startswith(b"ready") for line in process.stdout)
                manifest = json.loads(Path(folder, "cluster.json").read_text())
                pids = {kind: [it["pid"] for it in manifest[kind]] for kind in ("servers", "gateways")}
                yield [it["address"] for it in manifest["gateways"]], pids
            finally:
                process.terminate()


def fill(address: str, value_bytes: int, firsts: range) -> None:
    connection, text = Connection(address), (b'"colour": "green", ' * value_bytes)[: value_bytes // 2]
    for first in firsts:
        words = [b"MSET"]
        for number in range(first, first + BATCH_ITEMS):
            words += [b"item:%d" % number, os.urandom(value_bytes // 2) + text]
        command = b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(it), it) for it in words)
        for _ in range(100):
            connection.socket.sendall(command)
            if connection.replies.readline() == b"+OK\r\n":
                break


def usage(pids: dict[str, list[int]]) -> dict[str, float]:
    """Seconds, seconds of CPU by kind of process, and megabytes sent to the disk."""
    tool = resource.getrusage(resource.RUSAGE_CHILDREN)
    used = {"seconds": time.monotonic(), "tool": tool.ru_utime + tool.ru_stime, "disk_mb": tool.ru_oublock * 512 / 1e6}
    for kind, some in pids.items():
        ticks = sum(int(it) for pid in some for it in Path(f"/proc/{pid}/stat").read_text().split()[13:15])
        used[kind] = ticks / os.sysconf("SC_CLK_TCK")
        used["disk_mb"] += sum(int(Path(f"/proc/{pid}/io").read_text().split()[11]) for pid in some) / 1e6
    return used


def measure(name: str, words: list[str], pids: dict[str, list[int]]) -> None:
    os.sync()
    before = usage(pids)
    subprocess.run(words, check=True, stdout=subprocess.DEVNULL)
    print(name, json.dumps({key: round(value - before[key], 2) for key, value in usage(pids).items()}), flush=True)


def disk_rate(folder: str) -> float:
    """Megabytes a second of eight long writes, each synced."""
    block, started = os.urandom(1_000_000), time.monotonic()

    def write(_: int) -> None:
        with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
            file.writelines([block] * 250)
            os.fsync(file.fileno())

    with ThreadPoolExecutor(8) as pool:
        return 250 * len(list(pool.map(write, range(8)))) / (time.monotonic() - started)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("--servers", type=int, default=48)
    parser.add_argument("--gateways", type=int, default=1)
    parser.add_argument("--items", type=int, default=1_000_000, help=f"a multiple of {BATCH_ITEMS}")
    parser.add_argument("--value-bytes", type=int, default=2000)
    parser.add_argument("--dir")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        path = f"{folder}/shop.backup"
        with cluster(options) as (gateways, pids):
            shares = [range(0, options.items, BATCH_ITEMS)[it::16] for it in range(16)]
            with ProcessPoolExecutor(len(shares)) as pool:
                list(pool.map(partial(fill, gateways[0], options.value_bytes), shares))
            time.sleep(2)
            measure("backup", [options.program, "backup", "--to", path, "--gateway", ",".join(gateways)], pids)
        with cluster(options) as (gateways, pids):
            measure("restore", [options.program, "restore", "--from", path, "--gateway", ",".join(gateways)], pids)
            assert int(call(gateways[0], "DBSIZE")) == options.items
        print(f"the file has {os.path.getsize(path) / 1e6:.0f} MB; the disk takes {disk_rate(folder):.0f} MB/s")


if __name__ == "__main__":
    main()

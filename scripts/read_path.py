#!/usr/bin/env python3
"""Compares servers' read paths in a closed loop: queries a second, CPU, disk reads and disk space.

A system is NAME=PROGRAM, and then any words for `huddle up`, separated by commas:

    read_path.py old=../0.2/target/release/huddle new=target/release/huddle --workload tallow
    read_path.py 1=huddle,--threads=1 3=huddle,--threads=3 --servers 3 --bench-arg=--reads=leader
    read_path.py hash=huddle,--placement=hash gathered=huddle --servers 12 --cache-share 0.125

Each system is loaded once, and is frozen while the others run. Runs alternate. With --cache-share,
this script evicts each server's table from the kernel's cache, a megabyte at a time in file order,
until no more than that share of the bytes that the server holds is cached. That is harsher than a
small memory, which would keep the hottest pages. It needs root, Linux 6.5 and TMPDIR on a disk.
A run counts only if `cache/limit` is near 1: eviction can fall behind a fast system.
"""

import argparse
import contextlib
import ctypes
import multiprocessing
import os
import statistics
import time
from pathlib import Path

import lab

LIBC = ctypes.CDLL(None, use_errno=True)
PROCESS_MADVISE, CACHESTAT, MADV_PAGEOUT = 440, 451, 21
PAGE_BYTES, PIECE_BYTES = os.sysconf("SC_PAGE_SIZE"), 1 << 20


def table_path(server):
    return next(path for path in Path(server["dir"]).glob("cell-*/current/table-*") if "lock" not in path.name)


def cached_bytes(file):
    counts = (ctypes.c_uint64 * 5)()
    if LIBC.syscall(CACHESTAT, file, (ctypes.c_uint64 * 2)(0, 0), counts, 0) != 0:
        raise OSError(ctypes.get_errno(), "cachestat")
    return counts[0] * PAGE_BYTES


def limit_cache(server, bytes_max, stop, results):
    """Runs until `stop`, and then reports what share of `bytes_max` was cached on average."""
    os.nice(-15)
    samples = []
    path, offset = table_path(server), 0
    lines = [line.split() for line in Path(f"/proc/{server['pid']}/maps").read_text().splitlines()]
    maps = [int(words[0].split("-")[0], 16) for words in lines if words[-1] == str(path.resolve())]
    file, process = os.open(path, os.O_RDONLY), os.pidfd_open(server["pid"])
    while not stop.wait(0.004):
        samples.append(cached_bytes(file) / bytes_max)
        file_bytes = os.fstat(file).st_size
        for _ in range(file_bytes // PIECE_BYTES):
            if cached_bytes(file) <= bytes_max * 0.97:
                break
            offset = offset + PIECE_BYTES if offset + PIECE_BYTES < file_bytes else 0
            for start in maps:
                piece = (ctypes.c_uint64 * 2)(start + offset, PIECE_BYTES)
                LIBC.syscall(PROCESS_MADVISE, process, piece, ctypes.c_size_t(1), MADV_PAGEOUT, 0)
            os.posix_fadvise(file, offset, PIECE_BYTES, os.POSIX_FADV_DONTNEED)
    results.put(statistics.mean(samples[len(samples) // 3 :]))


@contextlib.contextmanager
def small_caches(cluster, share):
    """Yields a list that afterwards has, for each server, how full its cache was against the limit."""
    forking = multiprocessing.get_context("fork")
    stop, results, fills = forking.Event(), forking.SimpleQueue(), []
    held = {server["id"]: server["bytes"] for server in cluster.status()["servers"]} if share else {}
    arguments = [(cluster.servers[id], size * share, stop, results) for id, size in held.items()]
    evictors = [forking.Process(target=limit_cache, args=each) for each in arguments]
    for evictor in evictors:
        evictor.start()
    try:
        yield fills
    finally:
        stop.set()
        for evictor in evictors:
            evictor.join()
        while not results.empty():
            fills.append(results.get())


def counters(cluster):
    """The servers' CPU seconds, the reads that their disk has done, and the time."""
    ticks = 0
    for server in cluster.servers.values():
        # Unlike the threads' own figures, these include threads that have ended.
        ticks += sum(map(int, Path(f"/proc/{server['pid']}/stat").read_text().rsplit(")", 1)[1].split()[11:13]))
    device = os.stat(cluster.folder).st_dev
    disk = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    reads = int(disk.read_text().split()[0]) if disk.exists() else 0
    return ticks / os.sysconf("SC_CLK_TCK"), reads, time.monotonic()


class System:
    def __init__(self, text, options, stack):
        self.name, words = text.split("=", 1)
        program, *words = words.split(",")
        copies = 0 if options.workload == "steady" else 2000
        settings = ["--copies", copies, "--move-budget", 600_000, *words]
        self.cluster = stack.enter_context(lab.Huddle(program, options.servers, *settings))
        self.options, self.next_query, self.runs = options, 0, []
        self.bench("--load", "read", "--load-only" if options.cache_share else "--seconds=0.1", "--warmup", 0)
        with small_caches(self.cluster, options.cache_share):
            self.bench("--load", "none", "--warmup", 0, "--seconds", options.learn)
        self.cluster.freeze()

    def bench(self, *more, on_line=None):
        options, cluster = self.options, self.cluster
        clients = ["--gateway", cluster.addresses, "--direct", "--clients", options.clients, *options.bench_arg]
        words = [options.trace, *clients, "--from", self.next_query, *more]
        with contextlib.suppress(RuntimeError) if "--load-only" in more else contextlib.nullcontext():
            result = lab.bench(cluster.program, *words, on_line=on_line)
            self.next_query = result.get("next_query", 0)
            return result

    def measure(self):
        options, marks = self.options, []

        def on_line(line):
            if line.startswith("measuring"):
                marks.append(counters(self.cluster))

        self.cluster.thaw()
        timing = ["--warmup", 1, "--seconds", options.seconds, *(["--rate", options.rate] if options.rate else [])]
        with small_caches(self.cluster, options.cache_share) as fills:
            run = self.bench("--load", "none", *timing, on_line=on_line)
        held = sum(server["bytes"] for server in self.cluster.status()["servers"])
        self.cluster.freeze()
        cpu_seconds, disk_reads, seconds = (last - first for first, last in zip(marks[0], marks[-1]))
        queries = run["queries_per_second"] * seconds
        run["server_us"], run["disk_reads"] = cpu_seconds / queries * 1e6, disk_reads / queries
        run["disk_per_byte"] = sum(table_path(it).stat().st_size for it in self.cluster.servers.values()) / held
        run["cache_fill"] = statistics.mean(fills or [0])
        self.runs.append(run)


def show(system, options):
    columns = {"queries_per_second": ("/s", 0), "server_us": ("server us", 0), "p99_ms": ("p99", 1)}
    columns |= {"fanout": ("fan-out", 1), "disk_per_byte": ("disk/byte", 2)}
    if options.cache_share:
        columns |= {"disk_reads": ("disk reads", 1), "cache_fill": ("cache/limit", 2)}
    if system.runs[0]["writes"]:
        columns |= {"write_p99_ms": ("write p99", 1), "moves_per_query": ("moves", 2)}
    parts = [
        f"{label} " + " ".join(f"{run[key]:.{digits}f}" for run in system.runs)
        for key, (label, digits) in columns.items()
    ]
    failures = [sum(run[key] for run in system.runs) for key in ("errors", "wrong_answers")]
    print(f"{options.workload} {system.name}:", "; ".join(parts) + "; errors {}, wrong {}".format(*failures))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("systems", nargs="+")
    add("--workload", default="steady")
    add("--trace", help="a file to play instead, for programs that lack that workload")
    add("--scale", type=float, default=0.5)
    add("--seed", type=int, default=91)
    add("--servers", type=int, default=48)
    add("--clients", type=int, default=32)
    add("--rate", type=int, help="queries a second while measuring (default: a closed loop)")
    add("--learn", type=float, default=12, help="seconds of queries before the first run (12)")
    add("--seconds", type=int, default=5)
    add("--rounds", type=int, default=3)
    add("--cache-share", type=float, help="of the bytes that a server holds")
    add("--bench-arg", action="append", default=[], help="one more word for huddle bench")
    options = parser.parse_args()
    options.trace = options.trace or f"builtin:{options.workload},scale={options.scale},seed={options.seed},hours=1"
    lab.prepare()
    with contextlib.ExitStack() as stack:
        systems = [System(text, options, stack) for text in options.systems]
        for _ in range(options.rounds):
            for system in systems:
                system.measure()
        for system in systems:
            show(system, options)


if __name__ == "__main__":
    main()

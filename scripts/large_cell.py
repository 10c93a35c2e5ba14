#!/usr/bin/env python3
"""What a server that holds much needs: memory, disk, CPU, and time to restart and to be rebuilt.

    sudo scripts/large_cell.py [--millions 1.5] [--rate 4500]

Two cells each hold that many million items of 2 KB, and answer `tallow` at a fixed rate. Meanwhile all six
servers' caches are emptied, a follower is killed and started with a cold cache, and then with an empty disk.
Each step prints a line, and shares its last second with the next.
Emptying another process's cache needs root, and Linux 5.10.
"""

import argparse
import ctypes
import os
import shutil
import signal
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import lab
from background import own_megabytes

SERVERS, TALLOW_MILLIONS = 6, 2
PROCESS_MADVISE, MADV_PAGEOUT = 440, 21
PAGEOUT_BYTES_MAX = 1 << 30


def files(server):
    return [path for path in Path(server["dir"]).rglob("*") if path.is_file()]


def forget_files(server):
    for path in files(server):
        try:
            with open(path) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        except FileNotFoundError:
            continue


def empty_cache(server):
    """The kernel keeps pages that a process has mapped, unless it is told to take them from that process."""
    process, system_call = os.pidfd_open(server["pid"]), ctypes.CDLL(None, use_errno=True).syscall
    for line in Path(f"/proc/{server['pid']}/maps").read_text().splitlines():
        if server["dir"] in line:
            first, last = (int(address, 16) for address in line.split()[0].split("-"))
            for start in range(first, last, PAGEOUT_BYTES_MAX):
                span = (ctypes.c_size_t * 2)(start, min(PAGEOUT_BYTES_MAX, last - start))
                if system_call(PROCESS_MADVISE, process, span, ctypes.c_size_t(1), MADV_PAGEOUT, 0) < 0:
                    raise OSError(ctypes.get_errno(), "process_madvise")
    os.close(process)
    forget_files(server)


def cached_megabytes():
    return next(int(line.split()[1]) for line in Path("/proc/meminfo").read_text().splitlines() if line.startswith("Cached")) / 1024


class Steps:
    def __init__(self, cluster, options):
        self.cluster, self.options, self.servers = cluster, options, list(cluster.servers.values())
        self.done = []

    def watch(self, name, is_over):
        """Notes the step's times, and the most memory and CPU that a server took."""
        began, megabytes, cpu = time.time(), 0, list(map(lab.cpu_seconds, self.servers))
        while not is_over(time.time() - began):
            megabytes = max(megabytes, *map(own_megabytes, self.servers))
            time.sleep(0.1)
        cores = max(lab.cpu_seconds(server) - before for server, before in zip(self.servers, cpu)) / (time.time() - began)
        self.done.append((name, began, time.time(), f"at most {megabytes:.0f} MB and {cores:.2f} cores"))

    def restart(self, name, change):
        follower = self.cluster.servers[self.cluster.busiest(leads=False)]
        self.cluster.signal(follower["id"], signal.SIGKILL)
        time.sleep(1)
        change(follower)
        self.cluster.restart(follower["id"])
        self.watch(name, lambda seconds: seconds > 600 or lab.is_ok(f"http://{follower['http']}/ready"))
        time.sleep(3)

    def run(self):
        seconds = self.options.step_seconds
        self.watch("warm", lambda so_far: so_far > seconds)
        before = cached_megabytes()
        with ThreadPoolExecutor(SERVERS) as pool:
            emptied = pool.map(lambda server: empty_cache(server) or cached_megabytes(), self.servers)
            self.watch("cold caches", lambda so_far: so_far > seconds)
        print(f"the kernel's cache fell by {before - min(emptied):.0f} MB")
        self.restart("a restart", forget_files)
        self.restart("a rebuild", lambda server: shutil.rmtree(server["dir"]))


def print_step(run, name, began, ended, usage):
    first, last = (int(at - run["started_unix_seconds"]) for at in (began, ended))
    seconds = run["timeline"][first : last + 1] or [run["timeline"][-1]]
    p99s, failed = [second["p99_ms"] for second in seconds], [second["read_errors"] for second in seconds]
    outlasted = ", of which the load missed the end" * (last >= len(run["timeline"]))
    print(f"{name}: {ended - began:.1f} s{outlasted}; {usage}; a second's p99 {statistics.median(p99s):.1f} ms, at worst {max(p99s):.0f};",
          f"{sum(failed)} reads failed, in {sum(map(bool, failed))} of its seconds, and {sum(second['write_errors'] for second in seconds)} writes")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--millions", type=float, default=1.5, help="of items in each cell")
    parser.add_argument("--rate", type=int, default=4500, help="queries a second")
    parser.add_argument("--seconds", type=int, default=110, help="of load in all")
    parser.add_argument("--step-seconds", type=int, default=20, help="with warm caches, and with cold ones")
    parser.add_argument("--program", default=lab.PROGRAM)
    options = parser.parse_args()
    lab.prepare()
    trace = f"builtin:tallow,scale={2 * options.millions / TALLOW_MILLIONS},hours=1"
    capacity = lab.capacity(2e6 * options.millions, 2048, SERVERS, 0.25)
    with lab.Huddle(options.program, SERVERS, "--capacity", capacity) as cluster, ThreadPoolExecutor(1) as pool:
        steps, started = Steps(cluster, options), []
        load = "--direct", "--clients", 24, "--rate", options.rate, "--warmup", 0, "--seconds", options.seconds, "--read-back"
        on_line = lab.at_second(2, lambda: started.append(pool.submit(steps.run)))
        run = lab.bench(options.program, trace, "--gateway", cluster.addresses, *load, on_line=on_line)
        started[0].result()
        disk = max(sum(path.stat().st_blocks * 512 for path in files(server)) for server in steps.servers)
    for step in steps.done:
        print_step(run, *step)
    print(f"the largest folder {disk / 1e9:.1f} GB; {run['errors']} errors, {run['wrong_answers']} wrong, {run['read_back_errors']} not read back")
    sys.exit(run["wrong_answers"] > 0)


if __name__ == "__main__":
    main()

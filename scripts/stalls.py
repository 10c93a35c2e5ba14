#!/usr/bin/env python3
"""Measures how long each fault stops one cell's reads and writes: the table in journal/stalls.md.

    sudo scripts/stalls.py [--program PATH] [--runs N] [--at-once N] [FAULT...]

Each run starts six real servers and a gateway, in a network namespace of its own. One client reads
a key and another writes it, each waiting for every reply, and every value read is checked. A stall
is the longest time between two of a client's successes. It needs root, `nft` and a C compiler.
"""

import argparse
import itertools
import json
import multiprocessing
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import lab

CELL = 1  # cell 0 also hosts the coordinator
GATEWAY = 99
FIRST_GROUP = 50_000  # the firewall knows a process by its group
WATCH_SECONDS = 8
DEAD_SECONDS = 10
BULK_WRITERS, BULK_VALUE_BYTES, BULK_BYTES_PER_SECOND = 8, 256 << 10, 40 << 20


class Cluster(lab.Huddle):
    """Its processes are started again, each with a group of its own and with the disk faults loaded."""

    def __init__(self, program, library):
        super().__init__(program, 6)
        self.library = library

    def prepare(self):
        self.servers[GATEWAY] = self.gateways[0]
        for name in self.servers:
            self.signal(name, signal.SIGKILL)
        time.sleep(0.5)
        for name in self.servers:
            self.restart(name)
        time.sleep(2)
        lab.wait_until(self.is_whole, "the cluster to be whole")
        seated = [server for server in self.status()["servers"] if server["cell"] == CELL]
        self.leader, self.follower, self.third = [it["id"] for it in sorted(seated, key=lambda it: not it["leads"])]

    def restart(self, server):
        if server in self.restarted:
            self.restarted[server].wait()
        switches = {"HANG_SYNCS_WHILE": self.switch("hang", server), "FAIL_WRITES_WHILE": self.switch("full", server)}
        environment = {**os.environ, **switches, "LD_PRELOAD": self.library}
        with open(Path(self.folder, "logs", f"server-{server}.log"), "ab") as log:
            command, group = self.servers[server]["command"], FIRST_GROUP + server
            process = subprocess.Popen(command, stdout=log, stderr=log, env=environment, group=group)
        self.restarted[server], self.servers[server]["pid"] = process, process.pid

    def switch(self, fault, server):
        return Path(self.folder, f"{fault}-{server}")

    def keys(self, count):
        """Keys that the cell owns."""
        connection, names = lab.Connection(self.addresses), (f"key-{number}" for number in range(100 * count))
        keys = []
        while len(keys) < count:
            name = next(names)
            connection.socket.sendall(f"HUDDLE.LOCATE {name}\r\n".encode())
            connection.replies.readline()
            keys += [name] * (connection.replies.readline() == b":%d\r\n" % CELL)
        return keys

    def cut(self, one_side, other_side):
        """Drops every packet between two sets of processes."""

        def mark(callers, called):
            groups = ", ".join(str(FIRST_GROUP + name) for name in callers)
            commands = [self.servers[name]["command"] for name in called]
            addresses = [it[at + 1] for it in commands for at, word in enumerate(it) if word.endswith("listen")]
            ports = ", ".join(address.rsplit(":", 1)[1] for address in addresses)
            return f"meta skgid {{ {groups} }} tcp dport {{ {ports} }} ct mark set 1;"

        marks = mark(one_side, other_side) + mark(other_side, one_side)
        rules = f"""table ip stalls {{
            chain leaving {{ type filter hook output priority 0; {marks} }}
            chain arriving {{ type filter hook input priority 0; ct mark 1 drop; }}
        }}"""
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

    def others(self, server):
        return [name for name in self.servers if name not in (server, GATEWAY)]


def stop_and_start(cluster, *servers, how=signal.SIGTERM):
    for server in servers:
        cluster.signal(server, how)
    for server in servers:
        cluster.restart(server)


def kill(cluster, *servers):
    for server in servers:
        cluster.signal(server, signal.SIGKILL)


def kill_and_start_beside_hung(cluster, server):
    cluster.switch("hang", cluster.third).touch()
    time.sleep(1)
    stop_and_start(cluster, server, how=signal.SIGKILL)


FAULTS_OF_ONE = {
    "restarted": stop_and_start,
    "killed": kill,
    "paused": lambda cluster, server: cluster.signal(server, signal.SIGSTOP),
    "cut-from-servers": lambda cluster, server: cluster.cut([server], cluster.others(server)),
    "cut-from-gateways": lambda cluster, server: cluster.cut([server], [GATEWAY]),
    "cut-from-all": lambda cluster, server: cluster.cut([server], [*cluster.others(server), GATEWAY]),
    "sync-hangs": lambda cluster, server: cluster.switch("hang", server).touch(),
    "sync-hangs-under-bulk": lambda cluster, server: cluster.switch("hang", server).touch(),
    "disk-full": lambda cluster, server: cluster.switch("full", server).touch(),
    "restarted-beside-dead": stop_and_start,
    "killed-and-started-beside-hung": kill_and_start_beside_hung,
}
FAULTS = {
    "none": lambda cluster: None,
    "none-under-bulk": lambda cluster: None,
    **{
        f"{role}-{name}": lambda cluster, role=role, fault=fault: fault(cluster, getattr(cluster, role))
        for name, fault in FAULTS_OF_ONE.items()
        for role in ("leader", "follower")
    },
    "both-killed-and-started-beside-dead": lambda it: stop_and_start(it, it.leader, it.follower, how=signal.SIGKILL),
    "coordinator-killed": lambda cluster: kill(cluster, 0, 1, 2),
}


class Client(threading.Thread):
    """Repeats one request every 5 ms."""

    def __init__(self, address, request):
        super().__init__(daemon=True)
        self.connection, self.request = lab.Connection(address), request
        self.successes, self.failures, self.ends = [time.monotonic()], 0, False
        self.start()

    def run(self):
        while not self.ends:
            try:
                self.request(self.connection)
                self.successes.append(time.monotonic())
            except ConnectionError:
                self.failures += 1
            time.sleep(0.005)

    def finish(self):
        self.ends = True
        self.join()
        times = [*self.successes, time.monotonic()]
        return max(later - earlier for earlier, later in itertools.pairwise(times))


def write_in_bulk(address, keys, written):
    connection, value = lab.Connection(address), os.urandom(BULK_VALUE_BYTES // 2).hex()
    gap, due = BULK_WRITERS * BULK_VALUE_BYTES / BULK_BYTES_PER_SECOND, time.monotonic()
    while True:
        for key in keys:
            with suppress(ConnectionError):
                connection.call("SET", key, value)
                with written.get_lock():
                    written.value += BULK_VALUE_BYTES
            due = max(due + gap, time.monotonic())
            time.sleep(max(0, due - time.monotonic()))


def measure(cluster, fault):
    key, *bulk_keys = cluster.keys(1 + 20 * BULK_WRITERS)
    if fault.endswith("beside-dead"):
        kill(cluster, cluster.third)
        time.sleep(DEAD_SECONDS)
    bulk_bytes = multiprocessing.Value("q", 0)
    for first in range(BULK_WRITERS if fault.endswith("under-bulk") else 0):
        arguments = cluster.addresses, bulk_keys[first::BULK_WRITERS], bulk_bytes
        multiprocessing.Process(target=write_in_bulk, args=arguments, daemon=True).start()
    counts = {"sent": 0, "saved": 0, "wrong": 0}

    def write(connection):
        counts["sent"] += 1
        connection.call("SET", key, counts["sent"])
        counts["saved"] = counts["sent"]

    def read(connection):
        saved = counts["saved"]
        counts["wrong"] += not saved <= int(connection.call("GET", key)) <= counts["sent"]

    cluster.call("SET", key, 0)
    time.sleep(1)
    writer, reader = Client(cluster.addresses, write), Client(cluster.addresses, read)
    time.sleep(1)
    began, bulk_bytes.value = time.monotonic(), 0
    FAULTS[fault](cluster)
    time.sleep(WATCH_SECONDS * (2 if fault.endswith("under-bulk") else 1))
    bulk = bulk_bytes.value / (time.monotonic() - began) / (1 << 20)
    reader.ends = True
    stalls = {"write": writer.finish(), "read": reader.finish()}
    for process in multiprocessing.active_children():
        process.kill()
    return {**stalls, "failed": writer.failures + reader.failures, "wrong": counts["wrong"], "bulk": bulk}


def run_inside_namespace(options):
    lab.prepare()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Cluster(options.program, options.inside) as cluster:
        cluster.prepare()
        print(json.dumps(measure(cluster, options.faults[0])))


def report(fault, runs):
    def spread(name):
        values = [run[name] for run in runs]
        return f"{statistics.median(values):.2f}/{max(values):.2f}"

    failed, wrong = max(run["failed"] for run in runs), sum(run["wrong"] for run in runs)
    bulk = f" {min(run['bulk'] for run in runs):.0f} MiB/s" if fault.endswith("under-bulk") else ""
    print(f"{fault:42}{spread('read')} {spread('write')} {failed} {wrong}{bulk}", flush=True)
    return wrong


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("faults", nargs="*", help=f"of {', '.join(FAULTS)}; all by default")
    parser.add_argument("--program", default=lab.PROGRAM)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--at-once", type=int, default=1, help="how many clusters may run at a time")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.inside:
        return run_inside_namespace(options)
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(options.at_once) as pool:
        library, source = f"{folder}/disk_faults.so", Path(__file__).with_name("disk_faults.c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
        command = ["unshare", "--net", sys.executable, __file__, "--program", options.program, "--inside", library]
        runs = {
            fault: [pool.submit(subprocess.check_output, [*command, fault]) for _ in range(options.runs)]
            for fault in options.faults or FAULTS
        }
        print("fault, read and write stalls in seconds (median/worst), most failed requests, wrong answers")
        wrong = [report(fault, [json.loads(run.result()) for run in results]) for fault, results in runs.items()]
    sys.exit(any(wrong))


if __name__ == "__main__":
    main()

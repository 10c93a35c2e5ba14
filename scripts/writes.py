#!/usr/bin/env python3
"""What one cell's writes cost and wait for, and what they do to reads of other keys.

    scripts/writes.py [CASE...] [--program PROGRAM]

  cost           100 single writes a second: what each costs the leader and a follower
  stalls         the same, while one sync in a hundred takes 20 ms longer
  slow-follower  16 MiB/s of writes, while one follower's syncs take 200 ms longer
  slow-disks     the same, with all three disks
  flood          as many writes as redis-benchmark can send, of 100 KB each
  rates          six cells: SETs a second from one client, alone and in pipelines of 1,000
  pauses         four cells serve --workload: packets a second, and in how many of 20 pauses of a leader
                 a read waits for the election, because one of its keys had a write in flight

Waits count from when a request was due. Reads go through the writers' gateway, and through another.
It needs a C compiler. Set TMPDIR to say where the data goes.
"""

import argparse
import contextlib
import os
import random
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import builds
import lab

VALUE = "v" * 2048
BULK_KEYS, BULK_RATE = 64, 128
FAILURE_SECONDS = 5
PAUSES, PAUSE_PERIOD_SECONDS = 20, 3


class Stream:
    """Sends commands at random times, on so many connections, until its cluster ends."""

    def __init__(self, gateway, command, rate, connections):
        self.waits = []
        for _ in range(connections):
            threading.Thread(
                target=self.send, args=(gateway["address"], command, rate / connections), daemon=True
            ).start()

    def send(self, address, command, rate):
        with contextlib.suppress(OSError):
            connection, due = lab.Connection(address), time.monotonic()
            while True:
                due += random.expovariate(rate)
                time.sleep(max(0, due - time.monotonic()))
                try:
                    connection.call(*command())
                    self.waits.append((due, time.monotonic() - due))
                except ConnectionError:
                    self.waits.append((due, FAILURE_SECONDS))
                    connection = lab.Connection(address)

    def wait_ms(self, since, quantile):
        waits = sorted(wait for due, wait in self.waits if due >= since)
        return f"{1000 * waits[int(quantile * len(waits))]:.1f}"

    def rate(self, since):
        done = [wait for due, wait in self.waits if due + wait >= since and wait != FAILURE_SECONDS]
        return len(done) / (time.monotonic() - since)


def single_writes(cluster):
    writes = Stream(cluster.gateways[0], lambda: ("SET", random.randrange(5000), VALUE), rate=100, connections=20)
    time.sleep(2)
    first = builds.counters(cluster)
    time.sleep(20)
    waits = f"p50 {writes.wait_ms(first[0], 0.5)}, p99 {writes.wait_ms(first[0], 0.99)} ms"
    return waits, first, builds.counters(cluster)


def cost(cluster):
    figures, first, last = single_writes(cluster)
    for role in "leader", "follower":
        rates = builds.mean_rates(first, last, leads=role == "leader")
        each = [f"{name} {rates[name] / rates['write_entries']:.2f}" for name in ("cpu_ms", "wake_ups", "packets")]
        figures += f"; {role}: {', '.join(each)}"
    return figures


def stalls(cluster):
    switch_on(cluster, "STALL_SYNCS_WHILE", cluster.servers)
    return single_writes(cluster)[0]


def reads_during(cluster, action):
    cluster.call("SET", "unwritten", VALUE)
    streams = [Stream(gateway, lambda: ("GET", "unwritten"), rate=40, connections=120) for gateway in cluster.gateways]
    time.sleep(2)
    began = time.monotonic()
    figures = action()
    return f"p99 of reads {' and '.join(reads.wait_ms(began, 0.99) for reads in streams)} ms{figures}"


def bulk_writes(cluster, slow_servers):
    def command():
        return "MSET", *[word for key in random.sample(range(20_000), BULK_KEYS) for word in (key, VALUE)]

    writes = Stream(cluster.gateways[0], command, rate=BULK_RATE, connections=64)

    def slow_down():
        switch_on(cluster, "SLOW_SYNCS_WHILE", slow_servers)
        time.sleep(30)
        since = time.monotonic()
        time.sleep(10)
        return f"; {writes.rate(since) * BULK_KEYS * len(VALUE) / (1 << 20):.1f} MiB/s written in the last 10 s"

    return reads_during(cluster, slow_down)


def slow_follower(cluster):
    return bulk_writes(cluster, [cluster.busiest(leads=False)])


def slow_disks(cluster):
    return bulk_writes(cluster, cluster.servers)


def flood(cluster):
    port = cluster.gateways[0]["address"].rsplit(":", 1)[1]
    command = f"timeout 2 redis-benchmark -p {port} -t set -r 5000 -n 100000000 -c 200 -P 16 -d 100000 -q".split()

    def send():
        ends = time.monotonic() + 10
        while time.monotonic() < ends:  # it stops at its first refusal
            subprocess.run(command, capture_output=True, check=False)
        time.sleep(3)
        return ""

    return reads_during(cluster, send)


def pauses(program, workload):
    def pause_leaders():
        for number in range(PAUSES):
            time.sleep(max(0, began + 2 + number * PAUSE_PERIOD_SECONDS - time.monotonic()))
            leaders = [server["id"] for server in cluster.status()["servers"] if server.get("leads")]
            leader = leaders[number % len(leaders)]
            cluster.signal(leader, signal.SIGSTOP)
            time.sleep(1.2)
            cluster.signal(leader, signal.SIGCONT)

    def play(seconds, before=None):
        words = ["--gateway", cluster.addresses, "--clients", 40, "--value-bytes", 256, "--rate", 3000, "--warmup", 0]
        words += ["--load", "none", "--from", before["next_query"]] if before else []
        return lab.bench(
            program, f"builtin:{workload},scale=0.03,hours=12", *words, "--seconds", seconds, "--histograms"
        )

    with lab.Huddle(program, 12, "--threads", 1, "--gateways", 2, "--gateway-arg=--threads=1") as cluster:
        run = play(8)
        first, run, last = builds.counters(cluster), play(10, run), builds.counters(cluster)
        began, pausing = time.monotonic(), threading.Thread(target=pause_leaders)
        pausing.start()
        timeline = play((PAUSES + 1) * PAUSE_PERIOD_SECONDS, run)["timeline"]
        pausing.join()
    seconds = [
        second for second, row in enumerate(timeline) if any(micros > 350_000 for micros, _ in row["read_waits"])
    ]
    stuck = {(second - 1) // PAUSE_PERIOD_SECONDS for second in seconds}
    return (
        f"a leader sends {builds.mean_rates(first, last, leads=True)['packets']:.0f} packets; {len(stuck)} of {PAUSES}"
    )


def rates(program: str) -> str:
    def rate(count: int, pipeline: int) -> str:
        command = f"redis-benchmark -p {cluster.addresses.split(':')[1]} -t set -d 100 -r 1000000 -c 1 -n {count} -P {pipeline} --csv"
        return subprocess.check_output(command.split(), text=True).splitlines()[-1].split('"')[3]

    with lab.Huddle(program, 18) as cluster:
        rate(500, 1)
        return f"{rate(3000, 1)} alone, and {rate(300_000, 1000)} in pipelines"


def switch_on(cluster, fault, servers):
    for server in servers:
        Path(cluster.folder, f"{fault}.{server}").touch()


@contextlib.contextmanager
def cell(program, library):
    """Three servers, started again with the library that slows their syncs."""
    with lab.Huddle(program, 3, "--threads", 1, "--gateways", 2, "--gateway-arg=--threads=1") as cluster:
        for number, server in cluster.servers.items():
            cluster.signal(number, signal.SIGKILL)
            switches = [
                f"{fault}={cluster.folder}/{fault}.{number}" for fault in ("SLOW_SYNCS_WHILE", "STALL_SYNCS_WHILE")
            ]
            server["command"] = ["env", f"LD_PRELOAD={library}", *switches, *server["command"]]
        for number in cluster.servers:
            cluster.restart(number)
        time.sleep(3)
        lab.wait_until(cluster.is_whole, "the cell to be whole")
        yield cluster


def main():
    cases = {case.__name__.replace("_", "-"): case for case in (cost, stalls, slow_follower, slow_disks, flood)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*", metavar="CASE")
    parser.add_argument("--program", default=lab.PROGRAM)
    parser.add_argument("--workload", default="tallow")
    options = parser.parse_args()
    lab.prepare()
    with tempfile.TemporaryDirectory() as folder:
        library, source = os.path.join(folder, "disk_faults.so"), Path(__file__).with_name("disk_faults.c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
        for name in options.cases or [*cases, "rates", "pauses"]:
            if name == "rates":
                print(f"{name}: {rates(options.program)}", flush=True)
                continue
            if name == "pauses":
                print(f"{name}: {pauses(options.program, options.workload)}", flush=True)
                continue
            with cell(options.program, library) as cluster:
                print(f"{name}: {cases[name](cluster)}", flush=True)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Measures what rebuilding a replica costs the server that gives the copy: see journal/transfers.md.

    scripts/rebuild.py [--program PATH] [--items N] [--slow]

One cell holds items of 2 KB, none of them in the kernel's cache. A follower is emptied and rebuilt,
while clients read a small set from the leader 400 times a second, and overwrite 4 MB a second.
A read's latency counts from when it was due. Every value read is checked.
"""

import argparse
import multiprocessing
import os
import random
import shutil
import signal
import time
from contextlib import suppress
from pathlib import Path

import lab

VALUE_BYTES, READ_SET, KEYS_PER_READ, KEYS_PER_WRITE = 2000, 2000, 20, 100
READERS, READS_PER_SECOND, WRITES_PER_SECOND = 4, 400, 20
SLOW_SECONDS = 60


def value(item):
    return f"{item:>{VALUE_BYTES}}"


def write(connection, items):
    connection.call("MSET", *[word for item in items for word in (f"item-{item}", value(item))])


def load(address, items):
    connection = lab.Connection(address)
    for first in range(0, len(items), 250):
        for _ in range(30):
            with suppress(ConnectionError):
                write(connection, items[first : first + 250])
                break


def read(connection):
    items = random.sample(range(READ_SET), KEYS_PER_READ)
    connection.socket.sendall(("MGET " + " ".join(f"item-{item}" for item in items) + "\r\n").encode())
    if not connection.replies.readline().startswith(b"*"):
        raise ConnectionError
    for item in items:
        connection.replies.readline()
        assert connection.replies.readline()[:-2].decode() == value(item), "a wrong answer"


def repeat(address, request, per_second, ends, results):
    """Sends on a schedule. A failure counts as ten seconds."""
    random.seed()
    connection, due, latencies = lab.Connection(address), time.monotonic(), []
    while not ends.is_set():
        due += 1 / per_second
        time.sleep(max(0, due - time.monotonic()))
        try:
            request(connection)
            latencies.append(time.monotonic() - due)
        except ConnectionError:
            latencies.append(10)
    results.put((request is read, latencies))


def table_files(server):
    return list(Path(server["dir"]).glob("cell-0/current/table-*"))


def disk_bytes(server):
    sizes = 0
    for path in Path(server["dir"]).rglob("*"):
        with suppress(OSError):
            sizes += path.stat().st_blocks * 512
    return sizes


def empty_caches(cluster):
    """Pages that a process has mapped can't be dropped, so the servers are restarted first."""
    for server in cluster.servers:
        cluster.signal(server, signal.SIGKILL)
    time.sleep(1)
    for server in cluster.servers:
        cluster.restart(server)
    time.sleep(2)
    lab.wait_until(cluster.is_whole, "the cell to be whole")
    for path in [path for server in cluster.servers.values() for path in table_files(server)]:
        with open(path) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def measure(cluster, items, is_slow):
    with multiprocessing.Pool(4) as pool:
        pool.starmap(load, [(cluster.addresses, range(first, items, 4)) for first in range(4)])
        if is_slow:  # so that the table already has the holes that overwrites leave in any case
            pool.starmap(load, [(cluster.addresses, random.sample(range(items), items // 4)) for _ in range(4)])
    time.sleep(8)
    empty_caches(cluster)
    giver, taker = cluster.servers[cluster.busiest(True)], cluster.busiest(False)
    cluster.signal(taker, signal.SIGKILL)
    time.sleep(1.5)
    shutil.rmtree(cluster.servers[taker]["dir"])
    connection = lab.Connection(cluster.addresses)
    for _ in range(1000):
        read(connection)

    def overwrite(connection):
        write(connection, random.sample(range(READ_SET, items), KEYS_PER_WRITE))

    ends, results = multiprocessing.Event(), multiprocessing.Queue()
    clients = [(read, READS_PER_SECOND / READERS)] * READERS + [(overwrite, WRITES_PER_SECOND)]
    for client in clients:
        multiprocessing.Process(target=repeat, args=(cluster.addresses, *client, ends, results), daemon=True).start()
    before, began = disk_bytes(giver), time.monotonic()
    cluster.restart(taker)
    time.sleep(1)
    peak = before
    while (is_slow and time.monotonic() < began + SLOW_SECONDS) or not cluster.is_whole():
        assert time.monotonic() < began + 600, "the rebuild never ends"
        peak = max(peak, disk_bytes(giver))
        if is_slow and time.monotonic() < began + SLOW_SECONDS:
            cluster.signal(taker, signal.SIGSTOP)
        time.sleep(0.5)
        cluster.signal(taker, signal.SIGCONT)
        time.sleep(0.005)
    seconds = time.monotonic() - began
    ends.set()
    latencies = {True: [], False: []}
    for is_read, some in [results.get(timeout=60) for _ in clients]:
        latencies[is_read] += some
    read_p99, write_p99 = (1000 * sorted(it)[len(it) * 99 // 100] for it in (latencies[True], latencies[False]))
    print(f"rebuilt in {seconds:.0f} s; p99 of reads {read_p99:.1f} ms, of writes {write_p99:.0f} ms;", end=" ")
    print(f"the giver's {before >> 20} MiB grew by {(peak - before) >> 20} MiB")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", default=lab.PROGRAM)
    parser.add_argument("--items", type=int, default=500_000)
    parser.add_argument("--slow", action="store_true", help="for a minute, let the new replica run 1% of the time")
    options = parser.parse_args()
    lab.prepare()
    capacity = 2 * options.items * VALUE_BYTES
    with lab.Huddle(options.program, 3, "--capacity", capacity, "--gateway-arg=--reads=leader") as cluster:
        measure(cluster, options.items, options.slow)


if __name__ == "__main__":
    main()

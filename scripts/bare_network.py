#!/usr/bin/env python3
"""Measures how many replies of a query's size the network between many machines can carry.

There is no store: a server answers each request with as many bytes as it asks for. A client keeps
--in-flight requests open on each of its cores, each to a random server, and prints one JSON line
for each size. Start all clients with the same --at, and add their lines up with `merge`.

    bare_network.py server
    bare_network.py client --hosts 'db{}' --servers 400 --at UNIX_SECONDS --value-bytes 2048,256 > bare-J.json
    bare_network.py merge bare-*.json
"""

import argparse
import collections
import json
import multiprocessing
import os
import random
import selectors
import socket
import statistics
import threading
import time

import lab

VALUES_IN_A_REPLY = 107
REPLY_BYTES_MAX = 1 << 20
LENGTH_BYTES = 4


def server(options):
    values = memoryview(os.urandom(REPLY_BYTES_MAX))

    def serve(connection):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while length := connection.recv(LENGTH_BYTES, socket.MSG_WAITALL):
            connection.sendall(values[: int.from_bytes(length, "little")])

    listener = socket.create_server(("0.0.0.0", options.port), backlog=4096)
    while True:
        threading.Thread(target=serve, args=(listener.accept()[0],), daemon=True).start()


def play(idle, reply_bytes, options, start):
    """Returns the wait for each reply, in seconds."""
    selector, buffer, waits = selectors.DefaultSelector(), bytearray(REPLY_BYTES_MAX), []
    time.sleep(max(start - time.time(), 0))
    while (is_running := time.time() < start + options.seconds) or selector.get_map():
        while is_running and idle and len(selector.get_map()) < options.in_flight:
            connection = idle.pop(random.randrange(len(idle)))
            connection.sendall(reply_bytes.to_bytes(LENGTH_BYTES, "little"))
            selector.register(connection, selectors.EVENT_READ, {"left": reply_bytes, "sent": time.time()})
        for key, _ in selector.select():
            count = key.fileobj.recv_into(buffer)
            assert count, "a server closed its connection"
            key.data["left"] -= count
            if not key.data["left"]:
                waits.append(time.time() - key.data["sent"])
                idle.append(selector.unregister(key.fileobj).fileobj)
    return waits


def play_each_size(options):
    connections = [socket.create_connection((options.hosts.format(id), options.port)) for id in range(options.servers)]
    starts = (options.at + turn * (options.seconds + 1) for turn in range(len(options.value_bytes)))
    sizes = (size * VALUES_IN_A_REPLY for size in options.value_bytes)
    return [play(connections, size, options, start) for size, start in zip(sizes, starts)]


def client(options):
    with multiprocessing.Pool() as pool:
        by_core = pool.map(play_each_size, [options] * os.cpu_count(), chunksize=1)
    for size, of_size in zip(options.value_bytes, zip(*by_core)):
        waits = sorted(wait for of_core in of_size for wait in of_core)
        rate, p99_ms = round(len(waits) / options.seconds), round(waits[len(waits) * 99 // 100] * 1000, 1)
        print(json.dumps({"value_bytes": size, "per_second": rate, "p99_ms": p99_ms}))


def merge(options):
    sizes = collections.defaultdict(list)
    for run in (json.loads(line) for file in options.files for line in open(file)):
        sizes[run["value_bytes"]].append(run)
    for size, runs in sizes.items():
        rate, p99_ms = sum(run["per_second"] for run in runs), statistics.median(run["p99_ms"] for run in runs)
        gigabytes = rate * size * VALUES_IN_A_REPLY / 1e9
        print(f"values of {size} bytes: {rate} replies and {gigabytes:.1f} GB a second, median p99 {p99_ms:.1f} ms")


def main():
    roles = {role.__name__: role for role in (server, client, merge)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("role", choices=roles)
    parser.add_argument("files", nargs="*")
    parser.add_argument("--hosts", help="a host's name, with {} for its number")
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--port", type=int, default=6999)
    parser.add_argument("--at", type=float, default=time.time() + 2, help="when the clients start")
    parser.add_argument("--seconds", type=float, default=5, help="for each size")
    parser.add_argument("--in-flight", type=int, default=4)
    parser.add_argument("--value-bytes", type=lambda text: [int(size) for size in text.split(",")], default=[2048])
    options = parser.parse_args()
    lab.prepare()
    roles[options.role](options)


if __name__ == "__main__":
    main()

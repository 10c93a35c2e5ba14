#!/usr/bin/env python3
"""Measures the servers' CPU time for one copy and for one move, on a local cluster.

    copy_price.py target/release/huddle --servers 48 --keys 90

It orders scattered sets to one place, at a fixed pace. Both get cheaper the more there are, so moves go at a tenth
of the pace of copies, as one budget would allow. Finding the keys and giving the orders costs time too, so it gives
the same orders while moves are paused, and subtracts that.
"""

import argparse
import json
import random
import socket
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SETTLE_SECONDS = 3


def call(port: int, *words: object) -> bytes:
    """One command whose reply is one line."""
    with socket.create_connection(("127.0.0.1", port)) as connection:
        bulks = "".join(f"${len(str(word))}\r\n{word}\r\n" for word in words)
        connection.sendall(f"*{len(words)}\r\n{bulks}".encode())
        return connection.makefile("rb").readline()


def cpu_micros(pids: list[int]) -> float:
    """The kernel's clock of each process, which keeps the time of threads that have ended."""
    return sum(time.clock_gettime(~pid << 3 | 2) for pid in pids) * 1e6


def measure(options: argparse.Namespace, pids: list[int], command: str, places: int, rate: int) -> float:
    """The microseconds for each item."""
    prefix = random.getrandbits(32)
    sets = [[f"{prefix}:{at}:{key}" for key in range(options.keys)] for at in range(rate * options.seconds)]

    def write(keys: list[str]) -> None:
        call(options.port, "MSET", *[word for key in keys for word in (key, "v" * 2048)])

    def order_all(moves: str) -> tuple[float, int]:
        call(options.port, "HUDDLE.ADMIN", moves)
        time.sleep(2)
        before, began, replies = cpu_micros(pids), time.monotonic(), []
        for at, keys in enumerate(sets):
            time.sleep(max(0, began + at / rate - time.monotonic()))
            replies.append(pool.submit(call, options.port, command, random.randrange(places), *keys))
        time.sleep(SETTLE_SECONDS)
        return cpu_micros(pids) - before, sum(int(reply.result(timeout=0)[1:]) for reply in replies)

    with ThreadPoolExecutor(8) as loaders:
        list(loaders.map(write, sets))
    time.sleep(SETTLE_SECONDS)
    with ThreadPoolExecutor(256) as pool:
        (paused, _), (working, items) = order_all("PAUSE"), order_all("RESUME")
    return (working - paused) / items


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("--servers", type=int, default=48)
    parser.add_argument("--keys", type=int, default=90, help="in each set")
    parser.add_argument("--seconds", type=int, default=4)
    parser.add_argument("--rate", type=int, default=300, help="sets that are copied in a second")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--port", type=int, default=7410)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        command = f"up --servers {options.servers} --port {options.port} --placement hash --move-budget 10000000 --dir"
        with subprocess.Popen([options.program, *command.split(), folder], stdout=subprocess.PIPE) as up:
            try:
                assert up.stdout and up.stdout.readline().startswith(b"ready"), "the cluster didn't start"
                pids = [server["pid"] for server in json.loads(Path(folder, "cluster.json").read_text())["servers"]]
                for _ in range(options.runs):
                    copy = measure(options, pids, "HUDDLE.BUNDLE", options.servers, options.rate)
                    move = measure(options, pids, "HUDDLE.MOVE", options.servers // 3, options.rate // 10)
                    print(f"a copy {copy:.1f} us, a move {move:.1f} us: {copy / move:.3f}", flush=True)
            finally:
                up.terminate()


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Measures the CPU of one gathered read, for several builds and for Redis behind twemproxy.

    scripts/read_costs.py target/release/huddle OLDER --rival
    scripts/read_costs.py target/release/huddle --tls --cases gets:100:50,hmgets:100:2048,library:20:65536

A case is a way to read, the number of keys, and the bytes of each value. Huddle has one cell.
The systems take turns, and every reply is compared with the right one. The library's "front" is its whole client,
which is `huddle bench` with its own checks. Twemproxy has no TLS, so the rival runs without.
"""

import argparse
import contextlib
import random
import selectors
import socket
import ssl
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import lab

CASES = "mget:110:2048,mget:100:100,gets:1:100"
# More than a processor's cache holds, unless values are small.
DATA_BYTES = 100 << 20
KEYS_MAX = 50_000
# The squares of random numbers choose the sets, so the first few are far busier than the rest.
SKEW = 2
# While it warms up, servers pack the values that are read together.
COUNTS = {"warmups": 4, "runs": 3, "seconds": 2, "clients": 32, "processes": 2, "threads": 1}


@dataclass(frozen=True)
class Case:
    way: str
    keys: int
    value_bytes: int

    def sets(self) -> range:
        return range(min(KEYS_MAX, DATA_BYTES // self.value_bytes) // self.keys)

    def items(self, number: int) -> list[tuple[bytes, bytes]]:
        kind = {"hmgets": b"h", "hgetalls": b"a"}.get(self.way, b"s")
        names = [b"%s%d:%07d" % (kind, self.value_bytes, number * self.keys + at) for at in range(self.keys)]
        return [(name, (name * (self.value_bytes // len(name) + 1))[-self.value_bytes :]) for name in names]

    def write(self, number: int) -> tuple[bytes, bytes]:
        """A request that stores a set, and its reply."""
        if self.way == "hgetalls":
            request = b"".join(array(b"HMSET", key, *fields(value)) for key, value in self.items(number))
            return request, b"+OK\r\n" * self.keys
        words = [b"HMSET", b"f"] if self.way == "hmgets" else [b"SET"]
        request = b"".join(array(words[0], key, *words[1:], value) for key, value in self.items(number))
        return request, b"+OK\r\n" * self.keys

    def read(self, number: int) -> tuple[bytes, bytes]:
        keys, values = zip(*self.items(number), strict=True)
        if self.way == "mget":
            return array(b"MGET", *keys), array(*values)
        if self.way == "gets":
            return b"".join(array(b"GET", key) for key in keys), b"".join(map(bulk, values))
        if self.way == "hgetalls":
            return b"".join(array(b"HGETALL", key) for key in keys), b"".join(array(*fields(it)) for it in values)
        return b"".join(array(b"HMGET", key, b"f") for key in keys), b"".join(map(array, values))


@dataclass(frozen=True)
class System:
    name: str
    address: str
    certs: str | None
    servers: list[int]
    front: int
    program: str | None = None

    def connect(self) -> socket.socket:
        host, port = self.address.rsplit(":", 1)
        plain = socket.create_connection((host, int(port)))
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self.certs is None:
            return plain
        return ssl.create_default_context(cafile=f"{self.certs}/ca.pem").wrap_socket(plain, server_hostname=host)

    def cpu_seconds(self) -> tuple[float, float]:
        return sum(lab.cpu_seconds({"pid": it}) for it in self.servers), lab.cpu_seconds({"pid": self.front})


def bulk(word: bytes) -> bytes:
    return b"$%d\r\n%s\r\n" % (len(word), word)


def array(*words: bytes) -> bytes:
    return b"*%d\r\n" % len(words) + b"".join(map(bulk, words))


def fields(value: bytes) -> list[bytes]:
    """A hash of eight fields, which share the value."""
    return [word for at in range(8) for word in (b"f%d" % at, b"v" + value[at::8])]


def expect(connection: socket.socket, reply: bytes, buffer: memoryview) -> None:
    taken = 0
    while taken < len(reply):
        count = connection.recv_into(buffer)
        if count == 0 or not reply.startswith(buffer[:count], taken):
            raise RuntimeError(f"a wrong reply: {bytes(buffer[: min(count, 200)])!r}")
        taken += count


def load(system: System, case: Case) -> None:
    with system.connect() as connection:
        for request, reply in map(case.write, case.sets()):
            connection.sendall(request)
            expect(connection, reply, memoryview(bytearray(1 << 16)))


def drive(system: System, case: Case, clients: int, seconds: float) -> int:
    """Keeps one query running on each connection, and gives how many were answered."""
    reads, buffer = [case.read(it) for it in case.sets()], memoryview(bytearray(1 << 20))
    selector, awaited, draw = selectors.DefaultSelector(), {}, random.Random().random

    def ask(connection: socket.socket) -> None:
        request, awaited[connection] = reads[int(draw() ** SKEW * len(reads))]
        connection.sendall(request)

    for connection in [system.connect() for _ in range(clients)]:
        selector.register(connection, selectors.EVENT_READ, connection)
        ask(connection)
    count, end = 0, time.monotonic() + seconds
    while awaited:
        for key, _ in selector.select():
            expect(key.data, awaited.pop(key.data), buffer)
            count += 1
            if time.monotonic() < end:
                ask(key.data)
    return count


def measure(system: System, case: Case, options: argparse.Namespace) -> tuple[float, float, float]:
    """The microseconds of the servers and of the front for each query, and the queries a second."""
    share = (system, case, options.clients // options.processes, options.seconds)
    before = system.cpu_seconds()
    with ProcessPoolExecutor(options.processes) as pool:
        drivers = [pool.submit(drive, *share) for _ in range(options.processes)]
        count = sum(it.result() for it in drivers)
    servers, front = (
        (after - earlier) * 1e6 / count for after, earlier in zip(system.cpu_seconds(), before, strict=True)
    )
    return servers, front, count / options.seconds


def measure_library(system: System, case: Case, options: argparse.Namespace, loads: bool) -> tuple[float, float, float]:
    # Only the first turn loads, so all must have the same keys.
    draw = random.Random(0).random
    with tempfile.NamedTemporaryFile("w") as trace:
        for _ in range(2000):
            first = int(draw() ** SKEW * len(case.sets())) * case.keys
            print(*(f"l{case.value_bytes}:{first + at}" for at in range(case.keys)), file=trace, flush=True)
        words = [trace.name, "--gateway", system.address, "--direct", "--value-bytes", case.value_bytes]
        words += ["--clients", options.clients, "--warmup", 0, "--seconds", options.seconds]
        words += ["--load", "all" if loads else "none", *(["--certs", system.certs] if system.certs else [])]
        before = system.cpu_seconds()[0]
        result = lab.bench(system.program, *words)
    if result["errors"] or result["wrong_answers"]:
        raise RuntimeError("a query failed, or had a wrong answer")
    rate = result["queries_per_second"]
    return (system.cpu_seconds()[0] - before) * 1e6 / rate / options.seconds, result["client_cpu_us_per_query"], rate


def start_huddle(stack: contextlib.ExitStack, program: str, options: argparse.Namespace) -> System:
    words, certs = [f"--threads={options.threads}", f"--gateway-arg=--threads={options.threads}"], None
    if options.tls:
        certs = stack.enter_context(tempfile.TemporaryDirectory())
        subprocess.run([program, "certs", "--dir", certs], check=True, stdout=subprocess.DEVNULL)
        words += ["--certs", certs] + ([] if "library" in options.cases else ["--client-tls"])
    huddle = stack.enter_context(lab.Huddle(program, 3, "--log-level=warn", *words, *options.up_arg))
    gateway, servers = huddle.gateways[0], [it["pid"] for it in huddle.servers.values()]
    return System(Path(program).name, gateway["address"], certs, servers, gateway["pid"], program)


def start_rival(stack: contextlib.ExitStack) -> System:
    redis = stack.enter_context(lab.Redis(1))
    address, proxy = stack.enter_context(lab.twemproxy(redis))
    return System("twemproxy", address, None, [redis.processes[0].pid], proxy)


def compare(systems: list[System], case: Case, options: argparse.Namespace) -> None:
    systems = [it for it in systems if it.program or case.way != "library"]
    runs: list[list[tuple[float, float, float]]] = [[] for _ in systems]
    for turn in range(options.warmups + options.runs):
        for system, own in zip(systems, runs, strict=True):
            if case.way == "library":
                own.append(measure_library(system, case, options, turn == 0))
                continue
            if turn == 0:
                load(system, Case(case.way, 100 if case.keys == 1 else case.keys, case.value_bytes))
            own.append(measure(system, case, options))
    for system, own in zip(systems, runs, strict=True):
        del own[: options.warmups]
        servers, front, rate = map(statistics.median, zip(*own, strict=True))
        totals = sorted(it[0] + it[1] for it in own)
        total = f"**{statistics.median(totals):.1f}** ({totals[0]:.1f} to {totals[-1]:.1f})"
        name = f"{case.way}, {case.keys} x {case.value_bytes}"
        print(f"| {name} | {system.name} | {servers:.1f} + {front:.1f} | {total} | {rate:,.0f} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("programs", nargs="*")
    parser.add_argument("--cases", default=CASES)
    parser.add_argument("--rival", action="store_true")
    parser.add_argument("--tls", action="store_true", help="give the library's cases a run of their own")
    parser.add_argument("--up-arg", action="append", default=[], help="one more word for `huddle up`")
    for name, default in COUNTS.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    lab.prepare()
    with contextlib.ExitStack() as stack:
        systems = [start_huddle(stack, it, options) for it in options.programs]
        systems += [start_rival(stack)] if options.rival else []
        print("| case | system | CPU in µs: servers + front | together (range) | queries a second |")
        print("|---|---|---|---|---|")
        for way, keys, value_bytes in (it.split(":") for it in options.cases.split(",")):
            compare(systems, Case(way, int(keys), int(value_bytes)), options)


if __name__ == "__main__":
    main()

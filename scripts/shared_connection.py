#!/usr/bin/env python3
"""Measures one connection that many callers share, as ioredis and Lettuce have it, with more and more writes.

    scripts/shared_connection.py target/release/huddle OLDER

Each caller waits for its reply. A read is of a page of products, and the first pages are far busier than the rest.
A write is of a session, or with `--products-written` sometimes of a product.
Every reply is compared with the right one.
"""

import argparse
import collections
import contextlib
import random
import statistics
import time
from dataclasses import dataclass
from pathlib import Path

import lab
from read_costs import SKEW, Case, System, array, expect, load

COUNTS = {"servers": 24, "callers": 64, "keys": 20, "pages": 200, "warmups": 2, "runs": 3, "seconds": 2}
SESSIONS = 100_000
VALUE_BYTES = 100


@dataclass(frozen=True)
class Pages(Case):
    count: int

    def sets(self) -> range:
        return range(self.count)


def measure(system: System, pages: Pages, writes: float, options: argparse.Namespace) -> tuple[float, float, float]:
    """The requests a second, the microseconds of CPU for each, and the p99 in milliseconds."""
    reads, draw = [pages.read(it) for it in pages.sets()], random.Random()

    def choose() -> tuple[bytes, bytes]:
        page = int(draw.random() ** SKEW * len(reads))
        if draw.random() >= writes:
            return reads[page]
        if draw.random() < options.products_written:
            return array(b"SET", *draw.choice(pages.items(page))), b"+OK\r\n"
        return array(b"SET", b"session:%d" % draw.randrange(SESSIONS), b"x", b"EX", b"600"), b"+OK\r\n"

    awaited: collections.deque[tuple[bytes, float]] = collections.deque()
    waits, unread, before, began = [], b"", sum(system.cpu_seconds()), time.monotonic()
    with system.connect() as connection:
        while (now := time.monotonic()) < began + options.seconds:
            calls = [choose() for _ in range(options.callers - len(awaited))]
            awaited.extend((reply, now) for _, reply in calls)
            connection.sendall(b"".join(request for request, _ in calls))
            unread += connection.recv(1 << 20)
            taken, now = 0, time.monotonic()
            while awaited and unread.startswith(awaited[0][0], taken):
                reply, sent_at = awaited.popleft()
                taken += len(reply)
                waits.append(now - sent_at)
            unread = unread[taken:]
            if awaited and not awaited[0][0].startswith(unread):
                raise RuntimeError(f"a wrong reply: {unread[:200]!r}")
        expect(connection, b"".join(it for it, _ in awaited)[len(unread) :], memoryview(bytearray(1 << 20)))
    cpu = (sum(system.cpu_seconds()) - before) * 1e6 / len(waits)
    return len(waits) / options.seconds, cpu, statistics.quantiles(waits, n=100)[98] * 1000


def start(stack: contextlib.ExitStack, program: str, options: argparse.Namespace) -> System:
    huddle = stack.enter_context(lab.Huddle(program, options.servers, "--log-level=warn"))
    gateway, servers = huddle.gateways[0], [it["pid"] for it in huddle.servers.values()]
    return System(Path(program).name, gateway["address"], None, servers, gateway["pid"], program)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("programs", nargs="+")
    parser.add_argument("--writes", type=float, nargs="+", default=[0, 0.1, 0.5], help="their shares of the requests")
    parser.add_argument("--products-written", type=float, default=0, help="the share of the writes")
    for name, default in COUNTS.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    lab.prepare()
    pages = Pages("mget" if options.keys > 1 else "gets", options.keys, VALUE_BYTES, options.pages)
    with contextlib.ExitStack() as stack:
        systems = [start(stack, it, options) for it in options.programs]
        for system in systems:
            load(system, pages)
            for _ in range(options.warmups):
                measure(system, pages, 0, options)
        print("| writes | program | requests a second (range) | CPU for each, µs | p99, ms |\n|---|---|---|---|---|")
        for writes in options.writes:
            runs = [[measure(it, pages, writes, options) for it in systems] for _ in range(options.runs)]
            for system, own in zip(systems, zip(*runs, strict=True), strict=True):
                rate, cpu, p99 = map(statistics.median, zip(*own, strict=True))
                rates = f"{rate:,.0f} ({min(own)[0]:,.0f} to {max(own)[0]:,.0f})"
                print(f"| {writes:.0%} | {system.name} | {rates} | {cpu:.0f} | {p99:.1f} |", flush=True)


if __name__ == "__main__":
    main()

"""The clients of full_cell.py: one process for each connection, which checks every answer.

Items are numbered, and a value names its item and its version. Each item has one writer at a time. A read must give
exactly the value of a version between the last one acknowledged before it began, and the last one sent before it ended.
"""

import mmap
import multiprocessing
import random
import socket
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from multiprocessing.connection import Connection

SET_ITEMS, BATCH_ITEMS, HEADER_BYTES = 110, 100, 16
# This share of the requests goes to that share of the items.
BUSY_REQUESTS, BUSY_ITEMS = 0.2, 0.001
NOISE = random.Random(0).randbytes(1 << 20)


class Refused(Exception):
    """An error reply. Its argument is the first word."""


class Items:
    """What has been written. Processes that are forked later share it."""

    def __init__(self, count: int, value_bytes: int) -> None:
        self.count, self.value_bytes = count, value_bytes
        self.sent = memoryview(mmap.mmap(-1, 4 * count)).cast("I")
        self.saved = memoryview(mmap.mmap(-1, 4 * count)).cast("I")

    def value(self, item: int, version: int) -> bytes:
        start = (item * 7919 + version * 104_729) % (len(NOISE) - self.value_bytes)
        return b"%08x%08x%b" % (item, version, NOISE[start : start + self.value_bytes - HEADER_BYTES])


@dataclass(frozen=True)
class Target:
    address: str
    items: Items
    # Whether each write is followed by `WAIT 1`.
    waits: bool


@dataclass
class Tally:
    items: int = 0
    seconds: float = 0
    waits: list[float] = field(default_factory=list)
    # By the error's first word. A wrong answer counts as WRONG.
    failures: Counter[str] = field(default_factory=Counter)

    def rate(self) -> float:
        return self.items / self.seconds

    def wait_ms(self, quantile: float) -> float:
        return 1000 * sorted(self.waits)[int(quantile * len(self.waits))]


class Client:
    def __init__(self, target: Target) -> None:
        host, port = target.address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), timeout=120)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.replies = self.socket.makefile("rb", 1 << 18)
        self.items, self.waits = target.items, target.waits

    def line(self) -> bytes:
        line = self.replies.readline()
        if not line:
            raise ConnectionError("the server hung up")
        return line

    def write(self, batch: Sequence[int]) -> None:
        items = self.items
        parts = [b"*3\r\n$3\r\nSET\r\n" if len(batch) == 1 else b"*%d\r\n$4\r\nMSET\r\n" % (1 + 2 * len(batch))]
        for item in batch:
            items.sent[item] += 1
            value = items.value(item, items.sent[item])
            parts.append(b"$9\r\ni%08d\r\n$%d\r\n%b\r\n" % (item, len(value), value))
        self.socket.sendall(b"".join([*parts, b"*3\r\n$4\r\nWAIT\r\n$1\r\n1\r\n$1\r\n0\r\n" * self.waits]))
        reply, replicas = self.line(), self.line() if self.waits else b":1\r\n"
        expect(reply, b"+OK\r\n")
        expect(replicas, b":1\r\n", b":2\r\n")
        for item in batch:
            items.saved[item] = items.sent[item]

    def read(self, batch: Sequence[int]) -> None:
        items = self.items
        oldest = [items.saved[item] for item in batch]
        keys = b"".join([b"$9\r\ni%08d\r\n" % item for item in batch])
        self.socket.sendall(b"*%d\r\n$4\r\nMGET\r\n%b" % (1 + len(batch), keys))
        expect(self.line(), b"*%d\r\n" % len(batch))
        for item, least, value in zip(batch, oldest, [self.bulk() for _ in batch], strict=True):
            versions = range(least, items.sent[item] + 1)
            if not any(value == (items.value(item, version) if version else None) for version in versions):
                raise Refused("WRONG")

    def bulk(self) -> bytes | None:
        length = int(self.line()[1:])
        return None if length < 0 else self.replies.read(length + 2)[:-2]


def expect(line: bytes, *allowed: bytes) -> None:
    if line not in allowed:
        raise Refused(line[1:].split()[0].decode() if line.startswith(b"-") else "WRONG")


# Given the number of items, a client's number and how many clients there are, it gives the items of each request.
Batches = Callable[[int, int, int], Iterator[Sequence[int]]]
Request = Callable[[Client, Sequence[int]], None]


def uneven(count: int) -> int:
    return int(random.random() * count * (BUSY_ITEMS if random.random() < BUSY_REQUESTS else 1))


def every_item(count: int, client: int, clients: int) -> Iterator[Sequence[int]]:
    for first in range(client * BATCH_ITEMS, count, clients * BATCH_ITEMS):
        yield range(first, min(count, first + BATCH_ITEMS))


def single_items(count: int, client: int, clients: int) -> Iterator[Sequence[int]]:
    while True:
        yield [uneven(count // clients) * clients + client]


def scattered_batches(count: int, client: int, clients: int) -> Iterator[Sequence[int]]:
    while True:
        yield random.sample(range(client, count, clients), BATCH_ITEMS)


def sets(sets_max: int) -> Batches:
    """Sets whose items were loaded far apart."""

    def batches(count: int, _client: int, _clients: int) -> Iterator[Sequence[int]]:
        stride = count // SET_ITEMS
        while True:
            yield range(uneven(min(stride, sets_max)), stride * SET_ITEMS, stride)

    return batches


class Load:
    """Clients that start at once. With a rate, they send at random times, and waits count from those times."""

    def __init__(self, target: Target, request: Request, batches: Batches, clients: int, rate: float = 0) -> None:
        self.target, self.request, self.batches, self.clients, self.rate = target, request, batches, clients, rate
        self.stopped = mmap.mmap(-1, 1)
        self.running = []
        for number in range(clients):
            results, sender = multiprocessing.Pipe(duplex=False)
            process = multiprocessing.get_context("fork").Process(target=self.run, args=(number, sender), daemon=True)
            process.start()
            sender.close()
            self.running.append((process, results))

    def run(self, number: int, results: Connection) -> None:
        client, tally = Client(self.target), Tally()
        began = due = time.monotonic()
        for batch in self.batches(self.target.items.count, number, self.clients):
            if self.rate:
                due += random.expovariate(self.rate / self.clients)
                time.sleep(max(0, due - time.monotonic()))
            else:
                due = time.monotonic()
            if self.stopped[0]:
                break
            try:
                self.request(client, batch)
                tally.items += len(batch)
            except Refused as refusal:
                tally.failures[refusal.args[0]] += 1
            tally.waits.append(time.monotonic() - due)
        tally.seconds = time.monotonic() - began
        results.send(tally)

    def stop(self, after_seconds: float = 0) -> Tally:
        time.sleep(after_seconds)
        self.stopped[0] = 1
        return self.finish()

    def finish(self) -> Tally:
        total = Tally()
        for process, results in self.running:
            tally = results.recv()
            process.join()
            total.items += tally.items
            total.seconds = max(total.seconds, tally.seconds)
            total.waits += tally.waits
            total.failures += tally.failures
        return total

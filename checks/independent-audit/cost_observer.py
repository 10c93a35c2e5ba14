"""Counts queries' requests, and the servers that they wait for, from a packet capture of the servers' data ports.

One client reads in turn, so a query's requests are those that its gateway sent while it ran. The gateway's own figures
for each query are the rise of its `INFO queries`.
"""

import bisect
import re
import struct
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from observer import bound_for
from record import Connection

KEY_PREFIX = "cost:"
# A read's frame begins with this byte and three numbers. The next says whether the server must ask a peer.
READ, NUMBERS_BEFORE_MODE, CHECKED = 1, 3, 0


class Request(NamedTuple):
    when: float
    port: int
    has_keys: bool
    asks_a_peer: bool


class Query(NamedTuple):
    start: float
    end: float
    requests: int
    servers_waited_for: int


def segments(path: Path) -> Iterator[tuple[float, int, int, bytes]]:
    """The time, both ports and the payload of each TCP segment, without retransmissions."""
    seen = set()
    with open(path, "rb") as file:
        file.read(24)
        while len(header := file.read(16)) == 16:
            seconds, micros, length, _ = struct.unpack("=IIII", header)
            ip = file.read(length)[14:]
            tcp = ip[(ip[0] & 15) * 4 :]
            if (payload := tcp[(tcp[12] >> 4) * 4 :]) and tcp[:8] not in seen:
                seen.add(tcp[:8])
                source, port = struct.unpack(">HH", tcp[:4])
                yield seconds + micros / 1e6, source, port, payload


def reads(path: Path, connections: set[tuple[int, int]]) -> Iterator[Request]:
    """Those sent over these pairs of ports, which must have been idle when the capture began."""
    unparsed: dict[tuple[int, int], bytes] = defaultdict(bytes)
    for when, source, port, payload in segments(path):
        if (source, port) not in connections:
            continue
        rest = unparsed[source, port] + payload
        while len(rest) >= (end := 4 + int.from_bytes(rest[:4], "little")):
            frame, rest = rest[4:end], rest[end:]
            if mode := re.match(rb"(?s)%c(?:[\x80-\xff]*[\x00-\x7f]){%d}(.)" % (READ, NUMBERS_BEFORE_MODE), frame):
                yield Request(when, port, KEY_PREFIX.encode() in frame, mode[1][0] == CHECKED)
        unparsed[source, port] = rest


def connections_of(pids: set[int]) -> set[tuple[int, int]]:
    listed = subprocess.run(["ss", "-Htnp"], capture_output=True, text=True, check=True).stdout
    found = re.findall(r":(\d+) +\S+:(\d+) +users:.*?pid=(\d+)", listed)
    return {(int(source), int(port)) for source, port, pid in found if int(pid) in pids}


def servers_needed(requests: list[Request], cell_of: dict[int, int]) -> int:
    """In each cell: those that got keys, or else two of those that were asked, by the gateway or by each other."""
    by_cell = defaultdict(list)
    for request in requests:
        by_cell[cell_of[request.port]].append(request)
    total = 0
    for own in by_cell.values():
        asked = len({it.port for it in own}) + any(it.asks_a_peer for it in own)
        total += max(len({it.port for it in own if it.has_keys}), min(asked, 2))
    return total


class CostObserver:
    """Captures from now until `finish`, and notes each query that `read` sends through one of the gateways."""

    def __init__(self, cluster: Any, gateways: list[Any], path: Path) -> None:
        self.cell_of = {
            int(server.address.rsplit(":")[1]): cell for cell, servers in cluster.cells().items() for server in servers
        }
        self.path, self.pids = path, {gateway.pid for gateway in gateways}
        self.clients = [Connection(gateway.address) for gateway in gateways]
        self.queries: list[Query] = []
        self.needed: list[int] = []
        self.captured = 0
        with open(path, "wb") as file:
            command = ["tcpdump", "-i", "lo", "-B", "131072", "-w", "-", bound_for(self.cell_of)]
            self.tcpdump = subprocess.Popen(command, stdout=file, stderr=subprocess.PIPE, text=True)
        assert self.tcpdump.stderr
        if "listening" not in (greeting := self.tcpdump.stderr.readline()):
            raise RuntimeError(f"no capture: {greeting}")

    def read(self, keys: list[str]) -> None:
        client = self.clients[len(self.queries) % len(self.clients)]

        def totals() -> list[int]:
            fields = dict(re.findall(r"(\w+):(\d+)", client.call(["INFO", "queries"])))
            return [int(fields["requests_sent"]), int(fields["servers_waited_for"])]

        before, start = totals(), time.time()
        try:
            client.call(["MGET", *keys])
        finally:
            end, (requests, servers) = time.time(), (now - was for now, was in zip(totals(), before, strict=True))
            self.queries.append(Query(start, end, requests, servers))

    def finish(self) -> list[str]:
        """The mismatches."""
        time.sleep(2)
        self.tcpdump.terminate()
        if not re.search(r"\b0 packets dropped by kernel", self.tcpdump.communicate()[1]):
            return ["no verdict: the capture dropped packets"]
        captured = sorted(reads(self.path, connections_of(self.pids)))
        times = [it.when for it in captured]
        during = (captured[bisect.bisect(times, it.start) : bisect.bisect(times, it.end)] for it in self.queries)
        self.needed, self.captured = [servers_needed(own, self.cell_of) for own in during], len(captured)
        return mismatches(self.queries, self.needed, self.captured)


def mismatches(queries: list[Query], needed: list[int], captured: int) -> list[str]:
    """Requests must agree exactly in sum, since a release may leave just after its query's answer.

    Servers must agree for most queries. A capture can't tell that some weren't waited for: those of a ping that only
    renews a cell's word, or that a late one made needless.
    """
    found = []
    if (reported := sum(it.requests for it in queries)) != captured:
        found.append(f"{reported} requests were reported, and {captured} captured")
    pairs = [(query.servers_waited_for, count) for query, count in zip(queries, needed, strict=True)]
    if 2 * len(differing := [pair for pair in pairs if pair[0] != pair[1]]) >= len(pairs):
        found.append(f"servers reported and captured differ in {len(differing)} of {len(pairs)}: {differing[:10]}")
    return found

#!/usr/bin/env python3
"""Prints one play of `machines.py`: what the clients saw, beside what the machines did meanwhile.

    machines_report.py play-TIME.json.gz --step 1 --start 100 --end 130 --without-zone 2

Percentiles are over all clients' requests, in ms, and are rounded up by at most 6%. A failure counts as 5 s.
Keyless messages are for each query. The busiest server's items served are a multiple of the mean.
"""

import argparse
import collections
import gzip
import json
import statistics
from collections.abc import Iterable
from pathlib import Path
from typing import Any

# `huddle bench` charges a failure this wait too.
FAILURE_MICROS = 5_000_000
HEADING = (
    "second queries/s fan-out waits for requests    p50    p90    p99  p99.9  failed | writes/s    p99 failed |"
    " moves/s copies/s keyless busiest | CPU %, mean and most: servers, clients"
)
SLOW_FIELDS = "fanout", "rounds", "requests", "server"
AGE_VERDICTS = "right", "stale", "torn", "failed", "written"
Part = dict[str, Any]


def add_up(histograms: Iterable[list[tuple[int, int]]]) -> collections.Counter[int]:
    total: collections.Counter[int] = collections.Counter()
    for histogram in histograms:
        total.update(dict(histogram))
    return total


def quantile_ms(histogram: collections.Counter[int], quantile: float) -> float:
    left = quantile * histogram.total()
    for micros, count in sorted(histogram.items()):
        left -= count
        if left <= 0:
            return micros / 1000
    return 0


class Span:
    """Some seconds of a play. The clients of one zone may be left out."""

    def __init__(self, parts: list[Part], start: int, end: int, without_zone: int | None = None) -> None:
        self.start, self.end = start, end
        self.clients = [part for part in parts if "timeline" in part and part["machine"] % 3 != without_zone]
        self.hosts = [part for part in parts if "notes" not in part]
        self.seconds = [second for part in self.clients for second in part["timeline"][start:end]]
        self.servers = self.series(self.hosts, "servers")

    def samples(self, part: Part) -> list[Any]:
        return list(part["samples"][self.start : self.end + 1])

    def series(self, parts: list[Part], kind: str) -> list[Any]:
        """Each server's or gateway's samples."""
        return [one for part in parts for one in zip(*(it[kind] for it in self.samples(part)), strict=True)]

    def rate(self, samples: Iterable[dict[str, float]], name: str) -> float:
        counts = [sample[name] for sample in samples if name in sample]
        return max(counts[-1] - counts[0], 0) / (self.end - self.start) if counts else 0

    def server_rates(self, name: str) -> list[float]:
        return [self.rate(server, name) for server in self.servers]

    def machine_rates(self, parts: list[Part], kind: str, name: str) -> list[float]:
        return [self.rate((sample[kind] for sample in self.samples(part)), name) for part in parts] or [0]

    def waits(self, kind: str) -> tuple[collections.Counter[int], float, int]:
        """The waits of reads or of writes, how many succeeded a second, and how many failed in all."""
        waits = add_up(second[f"{kind}_waits"] for second in self.seconds)
        failed = sum(second[f"{kind}_errors"] for second in self.seconds)
        return waits + collections.Counter({FAILURE_MICROS: failed}), waits.total() / (self.end - self.start), failed

    def moves(self) -> float:
        """Each replica counts its cell's arrivals."""
        cells = collections.defaultdict(list)
        for server in self.servers:
            cells[max(sample.get("cell", -1) for sample in server)].append(self.rate(server, "items_arrived"))
        return sum(map(statistics.median, cells.values()))

    def cost(self, name: str) -> str:
        """A mean over the clients' seconds. One without an answer still has its requests."""
        known = [it for it in self.seconds if it.get(name) is not None]
        weights = [max(it["queries"], 1) for it in known]
        return f"{statistics.fmean([it[name] for it in known], weights):.1f}" if known else "-"

    def line(self) -> str:
        (reads, rate, failed), (writes, write_rate, failed_writes) = self.waits("read"), self.waits("write")
        fanout = sum(it["fanout"] * it["queries"] for it in self.seconds) / max(reads.total() - failed, 1)
        keyless = (2 * sum(self.server_rates("pings")) + sum(self.server_rates("check_messages"))) / max(rate, 1)
        served = self.server_rates("items_served") or [0]
        busy = (self.machine_rates(parts, "machine", "busy") for parts in (self.hosts, self.clients))
        return (
            f"{rate:9.0f} {fanout:7.2f} {self.cost('servers_waited_for'):>9} {self.cost('requests_per_query'):>8} "
            + " ".join(f"{quantile_ms(reads, quantile):6.1f}" for quantile in (0.5, 0.9, 0.99, 0.999))
            + f" {failed:7} | {write_rate:8.0f} {quantile_ms(writes, 0.99):6.1f} {failed_writes:6} |"
            + f" {self.moves():7.0f} {sum(self.server_rates('bundle_pushed')):8.0f} {keyless:7.1f}"
            + f" {max(served) / max(statistics.mean(served), 1):7.1f} | "
            + ", ".join(f"{100 * statistics.mean(shares):3.0f} {100 * max(shares):3.0f}" for shares in busy)
        )

    def programs(self, parts: list[Part]) -> str:
        """The cores that each program used in all, and its largest process's own memory."""
        samples = [sample for part in parts for sample in self.samples(part)]
        names = {name for sample in samples for name in sample["cpu"]}
        cores = collections.Counter({name: round(sum(self.machine_rates(parts, "cpu", name))) for name in names})
        used = [
            f"{name} {count} cores, {max(it['memory'].get(name, 0) for it in samples) / 1e6:.0f} MB"
            for name, count in cores.most_common(3)
            if count
        ]
        sent, again = (sum(self.machine_rates(parts, "machine", name)) for name in ("OutSegs", "RetransSegs"))
        stolen = statistics.mean(self.machine_rates(parts, "machine", "stolen"))
        return "; ".join([*used, f"{stolen:.1%} stolen; {sent:.0f} packets/s, and {again:.0f} sent again"])

    def slow_queries(self) -> str:
        queries = [query for part in self.clients for sample in self.samples(part) for query in sample["slow"]]

        def shares(name: str) -> str:
            commonest = collections.Counter(query.get(name) for query in queries).most_common(4)
            return f"{name} " + ", ".join(f"{value}: {times / len(queries):.0%}" for value, times in commonest)

        return f"of {len(queries)} slow queries: " + "; ".join(map(shares, SLOW_FIELDS))


def show(parts: list[Part], step: int, start: int = 0, end: int | None = None, without_zone: int | None = None) -> None:
    end = end or len(parts[0]["samples"]) - 1
    print(HEADING)
    for second in range(start, end, step):
        print(f"{second:6}", Span(parts, second, min(second + step, end), without_zone).line())
    whole = Span(parts, start, end, without_zone)
    print("   all", whole.line())
    print("servers' machines:", whole.programs(whole.hosts))
    print("clients' machines:", whole.programs(whole.clients))
    if whole.servers:
        print(whole.slow_queries())
        ages = sum((collections.Counter(part.get("ages")) for part in whole.clients), collections.Counter[str]())
        print("the sample of keys, across machines:", ", ".join(f"{ages[it]} {it}" for it in AGE_VERDICTS))
    read_back = [part["read_back_errors"] for part in whole.clients if part.get("read_back_errors") is not None]
    print(
        f"second 0 was at {parts[0]['at']}; {len(whole.clients)} clients' machines had",
        f"{sum(part.get('wrong_answers', 0) for part in whole.clients)} wrong answers,",
        f"and reached {max((part.get('passes', 0) for part in whole.clients), default=0):.2f} of the trace",
        *[f"; {len(read_back)} read back, with {sum(read_back)} failed reads"] * bool(read_back),
    )


def show_notes(parts: list[Part]) -> None:
    """One of each kind of remark that the clients made."""
    kinds = collections.defaultdict(list)
    for note in (note for part in parts for note in part.get("notes", [])):
        kinds["".join(filter(str.isalpha, note))[:24]].append(note)
    for notes in list(kinds.values())[:10]:
        print(f"{len(notes)} like: {max(notes)[:200]}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("file", type=Path)
    parser.add_argument("--step", type=int, default=5, help="seconds in each line")
    parser.add_argument("--start", type=int, default=0)
    parser.add_argument("--end", type=int)
    parser.add_argument("--without-zone", type=int, help="leave out this zone's clients")
    options = parser.parse_args()
    played = json.loads(gzip.decompress(options.file.read_bytes()))
    show(played, options.step, options.start, options.end, options.without_zone)

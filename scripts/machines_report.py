"""Adds up what the parts of `machines.py` printed: clients' runs, and records of servers."""

import collections
import gzip
import json
import statistics


def merge(options, files):
    parts = [json.load((gzip.open if file.endswith(".gz") else open)(file)) for file in files]
    runs = [part for part in parts if "timeline" in part]
    records = [[it for it in part["samples"] if "own_bytes" in it] for part in parts if "samples" in part]
    began = min(run["started_unix_seconds"] for run in runs)
    print_totals(runs)
    steps = collections.defaultdict(list)
    for run in runs:
        for position, second in enumerate(run["timeline"]):
            steps[round(run["started_unix_seconds"] - began + position) // options.step].append(second)
    print(f"from {began:.0f}")
    for step, seconds in sorted(steps.items()):
        start = began + step * options.step
        servers = describe_servers(records, start, start + options.step)
        print(f"{step * options.step:4} s", describe(seconds, options.step), servers)
    measured = [second for run in runs for second in run["timeline"][options.warmup :]]
    length = len(measured) / len(runs)
    servers = describe_servers(records, began + options.warmup, began + options.warmup + length)
    print(f"after {options.warmup} s:", describe(measured, length), servers)


def print_totals(runs):
    total = {name: round(sum(run[name] for run in runs)) for name in ("queries_per_second", "wrong_answers")}
    total["read_back_errors"] = sum(run["read_back_errors"] or 0 for run in runs)
    moves = [run["moves_per_query"] * run["queries"] / run["seconds"] for run in runs if run["moves_per_query"]]
    passes = max(run["passes"] for run in runs)
    print(f"{len(runs)} clients: {total}, moves/s {statistics.median(moves or [0]):.0f}, {passes:.2f} of the trace")


def describe(seconds, length):
    """The percentiles are over all clients' answered requests, and are rounded up by at most 6%."""
    reads, writes = (add_up(second[name] for second in seconds) for name in ("read_waits", "write_waits"))
    fanout = sum(second["fanout"] * second["queries"] for second in seconds) / max(reads.total(), 1)
    failed = " + ".join(str(sum(second[name] for second in seconds)) for name in ("read_errors", "write_errors"))
    return (
        f"{reads.total() / length:6.0f} queries/s, fan-out {fanout:5.2f}, "
        f"p50 {quantile_ms(reads, 0.5):.1f} p99 {quantile_ms(reads, 0.99):.1f} most {quantile_ms(reads, 1):.0f} ms; "
        f"{writes.total() / length:5.0f} writes/s, p99 {quantile_ms(writes, 0.99):.0f} ms; failed {failed};"
    )


def add_up(histograms):
    total = collections.Counter()
    for histogram in histograms:
        total.update(dict(histogram))
    return total


def quantile_ms(histogram, quantile):
    left = quantile * histogram.total()
    for micros, count in sorted(histogram.items()):
        left -= count
        if left <= 0:
            return micros / 1000
    return 0


def describe_servers(records, start, end):
    spans = [[sample for sample in samples if start - 0.5 <= sample["time"] <= end + 0.5] for samples in records]
    spans = [(span[0], span[-1]) for span in spans if len(span) > 1]
    if not spans:
        return ""

    def rates(name):
        return [(last.get(name, 0) - first.get(name, 0)) / (last["time"] - first["time"]) for first, last in spans]

    def cores(name):
        return f"{statistics.mean(rates(name)) / 1e6:.2f} (most {max(rates(name)) / 1e6:.2f})"

    # Each replica counts its cell's arrivals.
    moves = sum(max(rate, 0) for rate in rates("items_arrived")) / 3
    memory = max(last["own_bytes"] for _, last in spans) / 1e6
    return (
        f"{moves:5.0f} moves/s; cores of a server {cores('cpu_micros')}, "
        f"of its machine {cores('machine_micros')}; most memory {memory:.0f} MB"
    )

#!/usr/bin/env python3
"""One cell with the target's share of items, queries, writes and moves. Every answer is checked.

    scripts/target_cell.py [--items 15000000] [--value-bytes 2048] [--seconds 1200]

Moves need somewhere to go, so there is a second cell. It starts empty: the trace has only keys whose home is the first.
Each item is in one set of 110. Half of the queries go round all sets, and the others favour a few.
TMPDIR says where the data goes.
"""

import argparse
import itertools
import random
import statistics
import sys
from collections.abc import Iterator
from pathlib import Path

import lab
from background import own_megabytes

SET_ITEMS, QUERY_RATE, QUERIES_PER_WRITE, QUERIES_PER_MOVE = 110, 2250, 10, 6


def keys_of_first_cell(cluster: lab.Huddle) -> Iterator[str]:
    connection = lab.Connection(cluster.addresses)
    for first in itertools.count(0, 1000):
        keys = [f"k{number}" for number in range(first, first + 1000)]
        yield from (key for key, cell in zip(keys, connection.call("HUDDLE.LOCATE", *keys), strict=True) if cell == "0")


def trace_lines(keys: Iterator[str], items: int) -> Iterator[str]:
    sets = [" ".join(itertools.islice(keys, SET_ITEMS)) for _ in range(0, items, SET_ITEMS)]
    for each in sets:
        for query in each, sets[int(len(sets) ** random.random()) - 1]:
            yield f"{query}\n"
            if random.randrange(QUERIES_PER_WRITE) == 0:
                yield f"!set {random.choice(query.split())}\n"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--items", type=int, default=15_000_000)
    parser.add_argument("--value-bytes", type=int, default=2048)
    parser.add_argument("--seconds", type=int, default=1200)
    parser.add_argument("--program", default=lab.PROGRAM)
    options = parser.parse_args()
    lab.prepare()
    with lab.Huddle(
        options.program, 6, "--capacity", lab.capacity(options.items, options.value_bytes, 3, 0.25)
    ) as cluster:
        trace = Path(cluster.folder, "trace")
        with trace.open("w") as file:
            file.writelines(trace_lines(keys_of_first_cell(cluster), options.items))
        load = f"--direct --clients 8 --rate {QUERY_RATE} --force-moves {QUERY_RATE // QUERIES_PER_MOVE}"
        load += " --warmup 30 --read-back"
        sizes = "--value-bytes", options.value_bytes, "--seconds", options.seconds
        run = lab.bench(options.program, trace, "--gateway", cluster.addresses, *load.split(), *sizes)
        memory = max(map(own_megabytes, cluster.servers.values()))
        disk = max(
            sum(512 * path.stat().st_blocks for path in Path(it["dir"]).rglob("*")) for it in cluster.servers.values()
        )
    p99s = [second["p99_ms"] for second in run.pop("timeline")]
    print(*(f"{name}: {figure}" for name, figure in run.items()), sep="\n")
    slow = sum(p99 > 10 for p99 in p99s)
    print(f"a second's p99: {statistics.median(p99s):.1f} ms at the median, and over 10 ms in {slow} of {len(p99s)}")
    print(f"the largest server: {memory:.0f} MB of its own memory, and {disk / 1e9:.1f} GB of disk")
    sys.exit(run["wrong_answers"] > 0)


if __name__ == "__main__":
    main()

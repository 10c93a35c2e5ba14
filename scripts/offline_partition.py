#!/usr/bin/env python3
"""The fan-out that Mt-KaHyPar reaches, given a whole trace and free moves (pip install mtkahypar).

Items are vertices, queries are hyperedges, and each cell is a block. It minimises the number of
blocks that queries span, so its result is comparable with `huddle simulate` if it is given the
`slack` that simulate reports, which may be more than was asked for. The trace is a file, plain or xz; writes in it are ignored.
"""

import argparse
import json
import lzma
from collections import Counter
from pathlib import Path

import mtkahypar


def read_trace(path):
    """The number of items, and each query as a list of item numbers."""
    data = Path(path).read_bytes()
    lines = (lzma.decompress(data) if data.startswith(b"\xfd7zXZ") else data).splitlines()
    declared = int(lines[0].split(b"=")[1]) if lines[0].startswith(b"# items=") else 0
    numbers, queries = {}, []
    for line in lines:
        keys = (b" " + line).split(b" #")[0].split()
        if keys and keys[0] != b"!set":
            queries.append(sorted({numbers.setdefault(key, len(numbers)) for key in keys}))
    return max(declared, len(numbers)), queries


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("trace")
    parser.add_argument("--servers", type=int, default=120)
    parser.add_argument("--slack", type=float, default=0.1, help="how far a cell may exceed the mean")
    parser.add_argument("--unseen-every", type=int, help="leave out every Nth query, and report on those too")
    parser.add_argument("--rate", type=float, default=300, help="queries a second, for the servers' load")
    parser.add_argument("--preset", default="QUALITY", choices=["DEFAULT", "QUALITY", "HIGHEST_QUALITY"])
    parser.add_argument("--threads", type=int, default=2)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    items, queries = read_trace(options.trace)
    every = options.unseen_every or len(queries) + 1
    unseen = queries[every - 1 :: every]
    queries = [query for number, query in enumerate(queries, 1) if number % every]
    cells = options.servers // 3

    library = mtkahypar.initialize(options.threads, False)
    mtkahypar.set_seed(options.seed)
    context = library.context_from_preset(getattr(mtkahypar.PresetType, options.preset))
    context.set_partitioning_parameters(cells, options.slack, mtkahypar.Objective.KM1)
    context.logging = False
    partition = library.create_hypergraph(context, items, len(queries), queries).partition(context)

    blocks = [partition.block_id(item) for item in range(items)]
    fanout = lambda queries: sum(len({blocks[item] for item in query}) for query in queries) / len(queries)
    reads = Counter(blocks[item] for query in queries for item in query)
    per_server = options.rate / len(queries) / 3
    figures = {
        "fanout": fanout(queries),
        "imbalance": max(Counter(blocks).values()) * cells / items - 1,
        "busiest_server_reads": max(reads.values()) * per_server,
        "mean_server_reads": sum(reads.values()) * per_server / cells,
    }
    print(json.dumps(figures | ({"fanout_unseen": fanout(unseen)} if unseen else {})))


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Compares programs or policies on workloads and clusters that are drawn from seeds.

Seeds 1 to 40 were used to develop the policy, and 101 to 230 to check it. Judge a change on new ones:

    scripts/held_out.py --seeds 301-360 OLD_PROGRAM target/release/huddle target/release/huddle:periodic
"""

import argparse
import json
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor
from statistics import geometric_mean

FIGURES = ["fanout", "moves_per_query", "batches_per_query", "busiest_server_reads"]
# About how many items a query of `drawn` reads.
QUERY_ITEMS = 45
# Added to both sides of a ratio, so that next to no moves against none is not a great loss.
FLOOR = 0.002


def case(seed):
    """The trace and the options of `huddle simulate`."""
    draw = random.Random(seed).random
    between = lambda low, high: low * (high / low) ** draw()
    servers, rate = 3 * round(between(4, 333)), round(between(30, 1000))
    options = {
        "servers": servers,
        "rate": rate,
        "move-budget": round(60 * rate * between(0.05, 1)),
        "slack": round(between(0.05, 0.5), 2),
        "evidence-bytes": round(between(16_384, 1 << 20)),
    }
    draw()  # so that each seed keeps the other draws of its recorded runs
    if draw() < 0.5:
        options["read-limit"] = round(between(2, 5) * QUERY_ITEMS * rate / min(servers, 120))
    scale = 0.1 if servers < 400 else 0.2
    return [f"builtin:drawn,scale={scale},seed={seed}", *(f"--{name}={value}" for name, value in options.items())]


def run(entrant, words):
    program, _, policy = entrant.partition(":")
    command = [program, "simulate", *words, "--policy", policy or "adaptive", "--json"]
    return json.loads(subprocess.run(command, capture_output=True, check=True).stdout)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("entrants", nargs="+", metavar="PROGRAM[:POLICY]", help="the rest are compared with the first")
    parser.add_argument("--seeds", default="1-40", help="such as 1,3-14")
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    spans = [[int(end) for end in span.split("-")] for span in options.seeds.split(",")]
    cases = [case(seed) for span in spans for seed in range(span[0], span[-1] + 1)]
    rows = []
    with ThreadPoolExecutor(options.jobs) as pool:
        for words, row in zip(cases, pool.map(lambda words: [run(it, words) for it in options.entrants], cases)):
            rows.append(row)
            print(
                *(f"{it['fanout']:7.2f}" for it in row), f"  hash {row[0]['fanout_hashed']:5.1f} ", *words, flush=True
            )
    for index, entrant in enumerate(options.entrants):
        print(f"{entrant}: fan-out {geometric_mean(row[index]['fanout'] for row in rows):.2f} (geometric mean)")
        for figure in FIGURES if index else []:
            ratios = [(row[index][figure] + FLOOR) / (row[0][figure] + FLOOR) for row in rows]
            lower, higher = sum(it < 0.98 for it in ratios), sum(it > 1.02 for it in ratios)
            print(f"  {figure:21} x{geometric_mean(ratios):.3f}, from {min(ratios):.2f} to {max(ratios):.2f};", end=" ")
            print(f"2% lower on {lower}, 2% higher on {higher}")


if __name__ == "__main__":
    main()

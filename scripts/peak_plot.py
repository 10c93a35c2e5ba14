#!/usr/bin/env python3
"""Plots the p99 against the offered rate, from climbing runs of `peak.py`, and prints their tables. Needs matplotlib.

    scripts/peak_plot.py journal/runs/curve-120.txt docs/plots/peak.png

A run with --twemproxy is Redis, one with a --program whose name ends in "old" is 0.3, one with
--server="--placement hash" is hashing, and any other is this build.
Runs of one system on one trace must have the same rate and times. A line is their median, and a band their range.
"""

import collections
import itertools
import re
import shlex
import statistics
import sys
from pathlib import Path

import matplotlib.figure
import peak

HUDDLE, OLD, HASH, REDIS = "Huddle 0.4", "Huddle 0.3", "0.4 with hash placement", "Redis behind twemproxy"
STYLES = {
    HUDDLE: {"color": "C0", "linewidth": 2.5},
    REDIS: {"color": "C3", "linewidth": 2.5},
    HASH: {"color": "C1", "linewidth": 1, "linestyle": "-."},
    OLD: {"color": "grey", "linewidth": 1, "linestyle": "--"},
}
TITLES = {"tallow": "Groups of keys drift", "flash": "Groups turn hot in turn", "bazaar": "Groups overlap and end"}
LIMITS_MS = (("p50", 10), ("p99", 10), ("p99", 20), ("p99", 50), ("p99", 100))
ROW = re.compile(r"\s*(\d+) s ([\d. ]+) \|")
Step = collections.namedtuple("Step", "offered answered fanout p50 p99 p999 write_p99 failed moves")


def read(lines):
    """Each run's steps, by workload and system. Steps of the warm-up are left out."""
    runs = collections.defaultdict(lambda: collections.defaultdict(list))
    for line in lines:
        if line.startswith("== "):
            run, steps = peak.run_parser().parse_args(shlex.split(line[3:])), []
            if run.climb:
                runs[run.trace.removeprefix("builtin:").split(",")[0]][system_of(run)].append(steps)
        elif (row := ROW.match(line)) and int(row[1]) >= run.warmup:
            offered = run.rate * (int(row[1]) + run.step / 2) / (run.warmup + run.seconds)
            steps.append(Step(offered, *map(float, row[2].split())))
    return {workload: runs[workload] for workload in TITLES if workload in runs}


def system_of(run):
    if run.twemproxy:
        return REDIS
    return HASH if "hash" in run.server else OLD if (run.program or "").endswith("old") else HUDDLE


def across(runs, field, choose=statistics.median):
    """One figure for each step, from all runs."""
    return [choose([getattr(step, field) for step in steps]) for steps in zip(*runs, strict=True)]


def plot(workloads, path):
    figure = matplotlib.figure.Figure(figsize=(10, 3.8), layout="constrained")
    panels = figure.subplots(1, len(workloads), sharey=True, squeeze=False)[0]
    for axes, (workload, systems) in zip(panels, workloads.items(), strict=True):
        for system, runs in systems.items():
            style = STYLES[system]
            thousands = [rate / 1000 for rate in across(runs, "offered")]
            axes.plot(thousands, across(runs, "p99"), label=system, **style)
            band = across(runs, "p99", min), across(runs, "p99", max)
            axes.fill_between(thousands, *band, color=style["color"], alpha=0.15, linewidth=0)
        axes.set(title=f"{TITLES[workload]} ({workload})", yscale="log", xlim=(0, None))
        axes.yaxis.set_major_formatter("{x:,.0f}")
        axes.grid(color="0.9")
        axes.spines[["top", "right"]].set_visible(False)
    panels[0].set_ylabel("p99 of reads, ms (lower is better)")
    figure.supxlabel("thousands of queries offered a second", fontsize="medium")
    figure.legend(*panels[0].get_legend_handles_labels(), loc="outside upper center", ncols=4, frameon=False)
    figure.savefig(path, dpi=110)


def rate_within(steps, field, limit_ms):
    """The offered rate of the last step before the first that passed the limit, or zero."""
    within = itertools.takewhile(lambda step: getattr(step, field) <= limit_ms, steps)
    return max((step.offered for step in within), default=0)


def spread(rates):
    low, middle, high = (choose(rates) / 1000 for choose in (min, statistics.median, max))
    return f"{middle:.1f} ({low:.1f} to {high:.1f})"


def print_row(*cells):
    print("|", " | ".join(cells), "|")


def print_rates(workloads):
    print_row("thousands a second", "", *(f"{field} within {limit} ms" for field, limit in LIMITS_MS))
    print("|---" * (2 + len(LIMITS_MS)) + "|")
    for workload, systems in workloads.items():
        for system, runs in systems.items():
            rates = [[rate_within(steps, *limit) for steps in runs] for limit in LIMITS_MS]
            print_row(f"`{workload}`", system, *map(spread, rates))


def print_steps(workload, systems):
    print(f"\n{workload}: the median of each step, by the rate offered")
    for system in systems:
        print(f"  {system}")
        for field in Step._fields:
            print(f"    {field:10}", *(f"{figure:8.5g}" for figure in across(systems[system], field)))


def main():
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    workloads = read(Path(sys.argv[1]).read_text().splitlines())
    plot(workloads, sys.argv[2])
    print_rates(workloads)
    for workload, systems in workloads.items():
        print_steps(workload, systems)


if __name__ == "__main__":
    main()

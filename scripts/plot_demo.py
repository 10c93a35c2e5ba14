#!/usr/bin/env python3
"""Plots a run of the demo, for the README. Needs matplotlib.

    target/release/huddle demo | scripts/plot_demo.py docs/plots/demo.png
"""

import re
import sys

import matplotlib.figure

ROW = re.compile(r"\s*(\d+) s\s+([\d.]+) \S*\s+(\d+)\s+(\d+) ")
CAPTIONS = {"Gathering is on": "gathering on", "Drift": "half the groups change", "A new season": "every group changes"}


def read(lines):
    """Each second's fan-out and items gathered, and the seconds at which the shop changed."""
    rows, changes = [], []
    for line in lines:
        if row := ROW.match(line):
            rows.append((int(row[1]), float(row[2]), int(row[3]) + int(row[4])))
        changes += [(len(rows), caption) for start, caption in CAPTIONS.items() if line.startswith(start)]
    return rows, changes


def main():
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    rows, changes = read(sys.stdin)
    seconds, fanouts, moves = zip(*rows)
    figure = matplotlib.figure.Figure(figsize=(9, 4), layout="constrained")
    top, bottom = figure.subplots(2, sharex=True, height_ratios=[3, 1])
    top.axhline(fanouts[0], color="grey", linestyle="--")
    top.text(seconds[-1], fanouts[0] - 0.8, "hashing", color="grey", ha="right")
    top.plot(seconds, fanouts, linewidth=2.5)
    top.text(seconds[-1], fanouts[-1] + 0.4, "Huddle", color="C0", ha="right")
    top.set(ylabel="servers read per query", ylim=(0, fanouts[0] * 1.15))
    bottom.bar(seconds, moves, color="C1")
    bottom.set(ylabel="items moved\nor copied", xlabel="seconds, on a real cluster of 30 servers; each query reads 70 items")
    for second, caption in changes:
        top.axvline(second, color="lightgrey", zorder=0)
        top.text(second + 0.4, fanouts[0] * 1.07, caption)
    for axes in (top, bottom):
        axes.spines[["top", "right"]].set_visible(False)
    figure.savefig(sys.argv[1], dpi=110)


if __name__ == "__main__":
    main()

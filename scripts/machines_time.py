#!/usr/bin/env python3
"""Prints where the time of a stage of `machines.py` went: who finished when, and what the machines did meanwhile.

    machines_time.py play-TIME.json.gz --start 60 --end 90

A machine's time is that of all its cores. *Computing* is Huddle's own code, and *its calls* are the kernel's work
for it, which is mostly sending and receiving. *Others* are the kernel's own work and all other programs, such as a
network's tunnel, the load and this script.
"""

import argparse
import gzip
import json
import statistics
from collections.abc import Callable
from pathlib import Path
from typing import Any

from machines_report import Part, Span, add_up, quantile_ms

OWN_PROGRAMS = ("server", "gateway")
# A client's machine has gathered once a second's fan-out is within this multiple of the last seconds'.
GATHERED_MULTIPLE, LAST_SECONDS = 1.25, 10


def shares(samples: list[Any]) -> dict[str, float]:
    """What one machine did between its first and last sample."""
    first, last = samples[0], samples[-1]

    def of_machine(name: str) -> float:
        return float(last["machine"][name] - first["machine"][name]) / float(last["time"] - first["time"])

    def of_own(kind: str) -> float:
        seconds = sum(last[kind].get(name, 0) - first[kind].get(name, 0) for name in OWN_PROGRAMS)
        return float(seconds / last["cores"] / (last["time"] - first["time"]))

    return {
        "computing": of_own("cpu") - of_own("kernel"),
        "its calls": of_own("kernel"),
        "others": of_machine("busy") - of_machine("stolen") - of_own("cpu"),
        "stolen": of_machine("stolen"),
        "on disk": of_machine("on_disk"),
        "idle": of_machine("idle"),
    }


def show_shares(title: str, machines: list[list[Any]]) -> None:
    each = [shares(samples) for samples in machines]
    print(f"  {title}:", ", ".join(f"{name} {statistics.mean(it[name] for it in each):.1%}" for name in each[0]))


def show_tail(title: str, parts: list[Part], figure: Callable[[Part], float], samples: Callable[[Part], Any]) -> None:
    """The figure of the median machine, of the one at 90% and of the last, and what the last tenth did differently."""
    ranked = sorted(parts, key=figure)
    border = (len(ranked) - 1) * 9 // 10
    half, most, last = (figure(ranked[place]) for place in ((len(ranked) - 1) // 2, border, -1))
    print(f"{title}: half {half:.1f}, 90% {most:.1f}, the last {last:.1f}")
    show_shares("the first 90%", [samples(part) for part in ranked[: border + 1]])
    show_shares("the last tenth", [samples(part) for part in ranked[border + 1 :] or ranked[-1:]])


def show_stage(parts: list[Part]) -> None:
    """For a stage whose work is the clients'. The samples span it whole."""
    clients = [part for part in parts if part["is_client"]]
    show_tail("seconds until clients' machines had finished", clients, lambda it: it["took"], lambda it: it["samples"])
    show_shares("servers' machines", [part["samples"] for part in parts if not part["is_client"]])


def seconds_to_gather(part: Part, goal: float) -> int:
    is_gathered = (second["queries"] and second["fanout"] <= goal for second in part["timeline"])
    return next((number for number, holds in enumerate(is_gathered) if holds), len(part["timeline"]))


def show_play(parts: list[Part], start: int = 0, end: int | None = None) -> None:
    span = Span(parts, start, end or len(parts[0]["samples"]) - 1)

    def p99_ms(part: Part) -> float:
        return quantile_ms(add_up(second["read_waits"] for second in part["timeline"][span.start : span.end]), 0.99)

    def busy_percent(part: Part) -> float:
        return 100 * (1 - shares(span.samples(part))["idle"])

    show_tail("p99 of the answered reads at each client's machine, in ms", span.clients, p99_ms, span.samples)
    show_tail("percent of each server's machine that was in use", span.hosts, busy_percent, span.samples)
    if span.servers:
        syncing = sorted(span.server_rates("sync_duration_seconds_sum"))
        print(f"a server's log was being synced: median {statistics.median(syncing):.1%}, most {syncing[-1]:.1%}")
        ends = (second for part in span.clients for second in part["timeline"][: span.end][-LAST_SECONDS:])
        goal = GATHERED_MULTIPLE * statistics.median([it["fanout"] for it in ends if it["queries"]] or [0])
        title = f"seconds until a client's machine saw a fan-out of {goal:.1f}"
        show_tail(title, span.clients, lambda part: seconds_to_gather(part, goal), span.samples)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("file", type=Path)
    parser.add_argument("--start", type=int, default=0)
    parser.add_argument("--end", type=int)
    options = parser.parse_args()
    show_play(json.loads(gzip.decompress(options.file.read_bytes())), options.start, options.end)

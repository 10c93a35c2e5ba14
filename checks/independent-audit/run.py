#!/usr/bin/env python3
"""Audits Huddle from outside, on this machine: `sudo run.py target/release/huddle`.

Each scenario starts a cluster, loads it with recording clients, breaks it, and checks the record. Scenarios run
side by side, each in network, mount and process namespaces of its own, and each keeps about two cores busy.
It needs Linux, root, loop devices, nft, tcpdump, mkfs.ext4, cc and redis-server.
`thousand` runs last, by itself, and needs 8 GB of memory.
"""

import argparse
import json
import os
import shutil
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from scenarios import SCENARIOS
from trial import perform
from harness import namespaces

LONGEST = [
    "auto_budget", "budgets", "ebb", "lost_while_draining", "one_down", "every_size", "dead_and_restarted", "growth",
    "drains",
]  # fmt: skip
ALONE = "thousand"  # it needs the whole machine
LIMIT_SECONDS = 900  # beyond --seconds: a scenario that takes longer has hung


def run_apart(name, options):
    """Runs one scenario in its namespaces. Returns whether it passed, and its counts."""
    words = [__file__, options.program, "--inside", "--only", name, "--dir", options.dir]
    words += ["--seconds", options.seconds, "--seed", options.seed, "--port", options.port]
    words += ["--earlier", options.earlier] if options.earlier else []
    start, output, result = time.monotonic(), options.dir / f"{name}.txt", options.dir / name / "result.json"
    with open(output, "w") as file:
        code = namespaces.run_apart(*words, output=file, seconds=options.seconds + LIMIT_SECONDS)
    counts = json.loads(result.read_text())["counts"] if result.exists() else {}
    verdict = "FAILED" if code != 0 else "kept"
    print(f"{verdict:7}{name:24}{counts.get('faults', 0):4} faults{time.monotonic() - start:5.0f} s", flush=True)
    if code != 0:
        print(
            *(f"\t{line[:400]}" for line in output.read_text().splitlines() if line[:4] != "kept"), sep="\n", flush=True
        )
    elif not options.keep:
        shutil.rmtree(options.dir / name)
    return code == 0, counts


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=lambda path: Path(path).resolve(), help="the huddle program")
    parser.add_argument("--only", action="extend", nargs="+", choices=SCENARIOS, help="run just these scenarios")
    parser.add_argument("--skip", action="extend", nargs="+", choices=SCENARIOS, default=[], help="leave these out")
    parser.add_argument("--at-once", type=int, default=max(1, os.cpu_count() // 2), help="[default: half the cores]")
    parser.add_argument("--dir", type=Path, help="for verdicts, and failed scenarios' records [default: a new one]")
    parser.add_argument("--keep", action="store_true", help="keep the records and logs of passed scenarios too")
    parser.add_argument("--port", type=int, default=18000, help="the first gateway's port, inside each namespace")
    parser.add_argument("--seconds", type=float, default=150, help="of faults, in each scenario")
    parser.add_argument("--earlier", help="a huddle program with an earlier disk format, for `strange_folders`")
    parser.add_argument("--seed", default="1")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


def main():
    options = parse_options()
    if options.inside:
        raise SystemExit(0 if perform(SCENARIOS[options.only[0]], options) else 1)
    options.dir = (options.dir or Path(tempfile.mkdtemp(prefix="huddle-audit-", dir="/dev/shm"))).resolve()
    options.dir.mkdir(parents=True, exist_ok=True)
    print(f"evidence goes to {options.dir}", flush=True)
    names = options.only or sorted(SCENARIOS, key=lambda name: (name not in LONGEST, name))
    names = [name for name in names if name not in options.skip]
    with ThreadPoolExecutor(options.at_once) as pool:
        results = list(pool.map(lambda name: run_apart(name, options), [name for name in names if name != ALONE]))
    results += [run_apart(ALONE, options)] if ALONE in names else []
    totals = sum((Counter(counts) for _, counts in results), Counter())
    passed = sum(kept for kept, _ in results)
    sums = [f"{totals[name]:,} {name}" for name in ("faults", "reads answered", "writes answered", "moves reported")]
    print(f"{passed} of {len(names)} scenarios passed", *sums, *(f"{name} NOT RUN" for name in options.skip), sep="; ")
    raise SystemExit(0 if passed == len(names) else 1)


if __name__ == "__main__":
    main()

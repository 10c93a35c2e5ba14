#!/usr/bin/env python3
"""Reruns the whole comparison of placement policies, and rewrites the tables of journal/runs/placement.md.

Runs are recorded in journal/runs/placement/runs.jsonl, and only missing ones are made: use `--again adaptive`
after a change to the policy, or `--again .` for all. They take about two hours of one core, and
1.5 GB of memory for each job. Plots need matplotlib, and --real needs mtkahypar.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

import lab
import placement_tables as tables
from placement_cases import DOCS, RETIRED, all_cases

RECORDS = DOCS / "placement" / "runs.jsonl"
# What the recorded cases had, unless they say otherwise.
RECORDED_WITH = {"--slack": "0.25", "--move-price": "10", "--routers": "8"}


def is_retired(options, case):
    """Whether it has a policy, or gateways' own copies, that the program no longer has."""
    return (case.split()[-1] in RETIRED or "--copies 2000" in case) and not options.retired


def command(options, case):
    """The command for a case, or None if its trace or its policy isn't at hand."""
    if is_retired(options, case):
        return None
    trace, *words = (case if options.retired else case.replace(" --copies 0", "")).split()
    kind, name = trace.split(":")
    if kind != "builtin":
        found = sorted(options.real.glob(f"{name}.trace*")) if options.real else []
        if not found:
            return None
        trace = str(found[0])
    if words[-1] == "offline":
        return [sys.executable, str(Path(__file__).with_name("offline_partition.py")), trace, *words[:-2]]
    usual = [word for pair in RECORDED_WITH.items() if pair[0] not in words for word in pair]
    return [options.program, "simulate", trace, *words, *usual, "--json"]


def run(words):
    with tempfile.TemporaryFile() as errors:
        process = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=errors)
        output = process.stdout.read()
        _, status, usage = os.wait4(process.pid, 0)
        if status != 0:
            errors.seek(0)
            raise RuntimeError(f"{' '.join(words)}: {errors.read()[-500:].decode()}")
    figures = {**json.loads(output), "cpu_seconds": usage.ru_utime + usage.ru_stime}
    return {key: round(value, 5) if isinstance(value, float) else value for key, value in figures.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--program", default=lab.PROGRAM)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--again", metavar="REGEX", help="forget the runs whose options match")
    parser.add_argument("--only", metavar="REGEX", default="", help="make only the runs whose options match")
    parser.add_argument("--retired", action="store_true", help="--program is old enough to have the retired rivals")
    parser.add_argument("--real", type=Path, help="a folder with ego-facebook.trace and online-retail.trace")
    options = parser.parse_args()

    cases = all_cases()
    lines = RECORDS.read_text().splitlines() if RECORDS.exists() else []
    runs = {record.pop("case"): record for record in map(json.loads, lines)}
    is_stale = lambda case: options.again and re.search(options.again, case) and not is_retired(options, case)
    runs = {case: runs[case] for case in cases if case in runs and not is_stale(case)}
    missing = [case for case in cases if case not in runs and re.search(options.only, case) and command(options, case)]

    RECORDS.parent.mkdir(exist_ok=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        jobs = {pool.submit(run, command(options, case)): case for case in missing}
        for done, job in enumerate(as_completed(jobs), 1):
            runs[jobs[job]] = job.result()
            lab.note(f"{done}/{len(jobs)} fan-out {job.result()['fanout']:.2f}: {jobs[job]}")
            RECORDS.write_text("".join(json.dumps({"case": case, **runs[case]}) + "\n" for case in sorted(runs)))
    tables.write(runs)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""The audit's short run, for CI: `sudo short.py target/debug/huddle`. Only a debug build has the planted bugs.

Each scenario of `scenarios/drills.py` runs on the sound program, and must keep every promise. Then it runs with each
planted bug that it is meant to expose, and must break the promise named below: any other failure is a miss.
Nothing is tried twice. It exits with 77, which CI reports as NOT RUN, if this machine lacks what it needs.
"""

import argparse
import json
import os
import platform
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from run import UNSHARE
from scenarios import drills

COULD_NOT_RUN = 77
TOOLS = "cc", "ip", "nft", "tcpdump", "unshare"
FAULT_SECONDS = 30  # in the scenarios that draw their faults at random
LINEARIZABLE, FANOUT = "each key is linearizable", "an observer counts the same fan-out"


class Case(NamedTuple):
    scenario: str
    bug: str = ""  # none in a control
    promise: str = ""  # the beginning of the one that the bug must break


PLANTED = [
    Case("drill_budget", "ReusePermitEarly", "no minute exceeds the budget"),
    Case("drill_moves", "DropStagedOnTimeout", "every key is read back"),
    Case("drill_moves", "ReleaseChangedItem", LINEARIZABLE),
    Case("drill_stranded", "ReadOnExpiredLease", LINEARIZABLE),
    Case("drill_stranded", "IgnoreLeaseHolders", LINEARIZABLE),
    Case("drill_follower_reads", "ReadPastPendingWrite", LINEARIZABLE),
    Case("drill_stale_copy", "SkipRevocation", LINEARIZABLE),
    Case("drill_unsynced", "AcknowledgeBeforeSync", "no write is acknowledged before a sync"),
    Case("drill_old_disk", "VoteFromOldDisk", LINEARIZABLE),
    Case("drill_two_down", "OmitKey", LINEARIZABLE),
    Case("drill_capacity", "StageBeyondCapacity", "no server exceeds its capacity"),
    Case("drill_no_hints", "UncountedRedirect", FANOUT),
    Case("drill_stale_hints", "UncountedRedirect", FANOUT),
    Case("drill_scans", "ScanSkipsPointers", "SCAN, KEYS and DBSIZE"),
    Case("drill_lost_replies", "RepeatUnknownWrite", "an addition counts once"),
]
CONTROLS = [Case(scenario.__name__) for scenario in drills.ALL]


def what_is_lacking():
    """None if the audit can run here."""
    if (platform.system(), platform.machine()) != ("Linux", "x86_64"):
        return "Linux on x86-64"
    if os.geteuid() != 0:
        return "root"
    if missing := [tool for tool in TOOLS if not shutil.which(tool)]:
        return ", ".join(missing)
    rule = "table ip probe { chain leaving { type filter hook output priority 0; meta skgid 1 ct mark set 1; }; }"
    probe = subprocess.run([*UNSHARE, "nft", rule], capture_output=True, text=True, check=False)
    return f"namespaces with a firewall ({probe.stderr.strip()})" if probe.returncode else None


def breaches_of(result, promise):
    """A capture that dropped packets fails a control, but is no evidence of a bug."""
    verdicts = json.loads(result.read_text())["verdicts"] if result.exists() else {}
    found = [breach for name, breaches in verdicts.items() if name.startswith(promise) for breach in breaches]
    return [breach for breach in found if not breach.startswith("no verdict")]


def run_case(case, program, evidence):
    """Prints the outcome, and returns whether it is the right one. Only then is the evidence deleted."""
    folder, start = evidence / f"{case.scenario}-{case.bug or 'sound'}", time.monotonic()
    command = [sys.executable, Path(__file__).with_name("run.py"), program, "--only", case.scenario, "--keep"]
    command += ["--dir", folder, "--seconds", str(FAULT_SECONDS)]
    environment = os.environ | {"HUDDLE_PLANTED_BUG": case.bug}
    ended = subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True, check=False)
    if case.bug:
        breaches = breaches_of(folder / case.scenario / "result.json", case.promise)
        is_right = bool(breaches)
        word, detail = ("caught", f"{len(breaches)} x {breaches[0][:70]}") if is_right else ("MISSED", "")
    else:
        is_right = ended.returncode == 0
        word, detail = "kept" if is_right else "FAILED", ""
    line = f"{word:7}{case.scenario:22}{case.bug:23}{time.monotonic() - start:4.0f} s  {detail}".rstrip()
    print(line if is_right else f"{line}\n{ended.stdout}", flush=True)
    if is_right:
        shutil.rmtree(folder)
    return is_right


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="a debug build of the huddle program")
    names = sorted({name for case in CONTROLS + PLANTED for name in (case.scenario, case.bug) if name})
    parser.add_argument("--only", nargs="+", choices=names, metavar="NAME", help="just these scenarios or bugs")
    parser.add_argument("--at-once", type=int, help="[default: half the cores]")
    options = parser.parse_args()
    if lacking := what_is_lacking():
        print(f"NOT RUN: the audit needs {lacking}")
        raise SystemExit(COULD_NOT_RUN)
    cases = [case for case in CONTROLS + PLANTED if {case.scenario, case.bug} & set(options.only or names)]
    evidence = Path(tempfile.mkdtemp(prefix="huddle-audit-"))
    program = shutil.copy(options.program, evidence)  # a build may replace the original meanwhile
    with ThreadPoolExecutor(options.at_once or max(1, len(os.sched_getaffinity(0)) // 2)) as pool:
        outcomes = list(pool.map(lambda case: run_case(case, program, evidence), cases))
    print(f"{sum(outcomes)} of {len(cases)} runs ended as they should")
    if not all(outcomes):
        raise SystemExit(f"the evidence is in {evidence}")
    shutil.rmtree(evidence)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""The audit's short run, for CI: `sudo short.py target/debug/huddle`. Only a debug build has the planted bugs.

Each `brief_` and `drill_` scenario runs on the sound program, and must keep every promise. Then each drill runs with
the planted bugs that it is meant to expose, and must break the promise named below: any other failure is a miss.
Nothing is tried twice.

Without root, or without namespaces and a firewall, only the scenarios that leave the network alone are run.
If any was left out, it exits with 77, which CI reports as NOT RUN.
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

from scenarios import brief, cost_drills, drills, fanout_drills
from harness.namespaces import UNSHARE

COULD_NOT_RUN = 77
NETWORK_TOOLS = "ip", "nft", "ss", "tcpdump", "unshare"
FAULT_SECONDS = 30  # in the scenarios that draw their faults at random
LINEARIZABLE, FANOUT = "each key is linearizable", "an observer counts the same fan-out"
WRITTEN_FANOUT = "socket writes show the same fan-out"


class Case(NamedTuple):
    scenario: str
    bug: str = ""  # none in a control
    promise: str = ""  # the beginning of the one that the bug must break


PLANTED = [
    Case("drill_budget", "ReusePermitEarly", "no minute exceeds the budget"),
    Case("drill_moves", "DropStagedOnTimeout", "every key is read back"),
    Case("drill_moves", "ReleaseChangedItem", LINEARIZABLE),
    Case("drill_stranded", "ReadWithoutCheck", LINEARIZABLE),
    Case("drill_late_leader", "ReadPastPendingWrite", LINEARIZABLE),
    Case("drill_unrevoked_copy", "SkipRevocation", LINEARIZABLE),
    Case("drill_unsynced", "AcknowledgeBeforeSync", "no write is acknowledged before a sync"),
    Case("drill_old_disk", "VoteFromOldDisk", LINEARIZABLE),
    Case("drill_two_down", "OmitKey", LINEARIZABLE),
    Case("drill_capacity", "StageBeyondCapacity", "no server exceeds its capacity"),
    Case("drill_no_hints", "UncountedRedirect", FANOUT),
    Case("drill_stale_hints", "UncountedRedirect", FANOUT),
    Case("drill_socket_writes", "UncountedRedirect", WRITTEN_FANOUT),
    Case("drill_cut_fanout", "UncountedRedirect", WRITTEN_FANOUT),
    Case("drill_cut_fanout", "UncountedRedirect", FANOUT),
    Case("drill_scans", "ScanSkipsPointers", "SCAN, KEYS and DBSIZE"),
    Case("drill_lost_replies", "RepeatUnknownWrite", "an addition counts once"),
]
CONTROLS = [Case(scenario.__name__) for scenario in brief.ALL + drills.ALL + fanout_drills.ALL + cost_drills.ALL]
UNPRIVILEGED = {
    "brief_crashes", "brief_membership", "brief_bad_disks", "brief_sabotage", "drill_budget", "drill_moves",
    "drill_lost_replies", "drill_old_disk", "drill_unsynced", "drill_two_down", "drill_capacity", "drill_socket_writes",
    "drill_scans",
}  # fmt: skip


def lacking_for_all():
    if (platform.system(), platform.machine()) != ("Linux", "x86_64"):
        return "Linux on x86-64"
    return None if shutil.which("cc") else "cc"


def lacking_for_networks():
    """None if scenarios can have networks of their own, and break them."""
    if os.geteuid() != 0:
        return "root"
    if missing := [tool for tool in NETWORK_TOOLS if not shutil.which(tool)]:
        return ", ".join(missing)
    rule = "table ip probe { chain leaving { type filter hook output priority 0; meta skgid 1 ct mark set 1; }; }"
    for need, command in ("namespaces with a firewall", ["nft", rule]), ("TUN", "ip tuntap add probe mode tun".split()):
        probe = subprocess.run([*UNSHARE, *command], capture_output=True, text=True, check=False)
        if probe.returncode:
            return f"{need} ({probe.stderr.strip()})"
    return None


def lacking_for(case, for_networks):
    if for_networks and case.scenario not in UNPRIVILEGED:
        return for_networks
    return "redis-server" if case.scenario == "brief_commands" and not shutil.which("redis-server") else None


def breaches_of(result, promise):
    """A capture that dropped packets fails a control, but is no evidence of a bug."""
    verdicts = json.loads(result.read_text())["verdicts"] if result.exists() else {}
    found = [breach for name, breaches in verdicts.items() if name.startswith(promise) for breach in breaches]
    return [breach for breach in found if not breach.startswith("no verdict")]


def run_case(case, program, evidence, has_namespaces):
    """Prints the outcome, and returns whether it is the right one. Only then is the evidence deleted."""
    folder, start = Path(tempfile.mkdtemp("", f"{case.scenario}-{case.bug or 'sound'}-", evidence)), time.monotonic()
    command = [sys.executable, Path(__file__).with_name("run.py"), program, "--only", case.scenario, "--keep"]
    command += ["--dir", folder, "--seconds", str(FAULT_SECONDS)]
    command += [] if has_namespaces else ["--inside", "--port", "0"]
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


def name_of(case):
    """Unique, since one drill may have a bug break two promises."""
    return "-".join([case.scenario, *([case.bug, *case.promise.replace(",", "").split()[:2]] if case.bug else [])])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="a debug build of the huddle program")
    names = sorted({name for case in CONTROLS + PLANTED for name in (case.scenario, case.bug) if name})
    parser.add_argument("--only", nargs="+", choices=names, metavar="NAME", help="just these scenarios or bugs")
    parser.add_argument("--case", choices=list(map(name_of, CONTROLS + PLANTED)), metavar="CASE", help="just this run")
    parser.add_argument("--list", action="store_true", help="list the runs for `cargo xtask ci`, and make none")
    parser.add_argument("--at-once", type=int, help="[default: half the cores, and at least 2: cases mostly wait]")
    options = parser.parse_args()
    if lacking := lacking_for_all():
        print(f"NOT RUN: the audit needs {lacking}")
        raise SystemExit(COULD_NOT_RUN)
    cases = [case for case in CONTROLS + PLANTED if {case.scenario, case.bug} & set(options.only or names)]
    cases = [case for case in cases if options.case in (None, name_of(case))]
    if options.list:
        for name in map(name_of, cases):
            words = [sys.executable, "-B", __file__, str(options.program), "--case", name]
            print("case", json.dumps({"name": name, "command": words}))
        return
    for_networks = lacking_for_networks()
    left_out = {case: need for case in cases if (need := lacking_for(case, for_networks))}
    cases = [case for case in cases if case not in left_out]
    evidence = Path(tempfile.mkdtemp(prefix="huddle-audit-"))
    program = shutil.copy(options.program, evidence)  # a build may replace the original meanwhile
    with ThreadPoolExecutor(options.at_once or max(2, len(os.sched_getaffinity(0)) // 2)) as pool:
        outcomes = list(pool.map(lambda case: run_case(case, program, evidence, not for_networks), cases))
    print(f"{sum(outcomes)} of {len(cases)} runs ended as they should")
    if not all(outcomes):
        raise SystemExit(f"the evidence is in {evidence}")
    shutil.rmtree(evidence)
    if left_out:
        print(f"NOT RUN: {len(left_out)} more runs need {', '.join(sorted(set(left_out.values())))}")
        raise SystemExit(COULD_NOT_RUN)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Runs the cases in bugs.txt, and compares each outcome with what is expected there. It needs root.

    known_bugs.py PROGRAM [BUG...]       PREVIOUS names 0.3's program, or else it is built from the history

It exits with 1 if a fixed bug is back. If a case proves nothing, as when its set-up breaks, it exits with 77,
which CI reports as NOT RUN.
"""

import argparse
import collections
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
COMMIT_OF_0_3 = "a543db7"
COULD_NOT_RUN = 77
TOOLS = ["cc", "ip", "mkfs.ext4", "nft", "nsenter", "redis-server", "tc", "tcpdump", "unshare"]
CORES_MIN = 8  # with fewer, the cases take hours
SECONDS_MAX = 700
STATES = ("open", "rare", "fixed", "timed")
# The first starts 540 processes, and the others saturate six cores.
ALONE = {"starved_gateways_never_recover", "overload: gateway_surge", "overload: server_surge"}
AS_EXPECTED, BACK, UNCLEAR = "as expected", "THE BUG IS BACK", "UNCLEAR"


class Row(NamedTuple):
    bug: int
    state: str
    test: str
    symptom: str


def read_rows():
    lines = [line for line in (HERE / "bugs.txt").read_text().splitlines() if line and line[0] != "#"]
    rows = [Row(int(bug), *rest) for bug, *rest in (re.split(r"\s{2,}", line, maxsplit=3) for line in lines)]
    assert all(row.state in STATES for row in rows), "bugs.txt has an unknown state"
    return rows


def command(test, folder):
    kind, *words = test.split()
    if kind == "check:":
        return [sys.executable, "-B", ROOT / "checks/promises/check.py", "--dir", folder, "--only", *words]
    if kind == "audit:":
        audit = ROOT / "checks/independent-audit/run.py"
        return [sys.executable, "-B", audit, os.environ["HUDDLE"], "--dir", folder, "--only", *words]
    if kind == "overload:":
        return [sys.executable, "-B", HERE / "overload.py", os.environ["HUDDLE"], *words]
    if kind == "simulation:":
        return [ROOT / "target/debug/huddle-fault-sim", "--seeds", "1", *words]
    return [sys.executable, "-B", HERE / "0.4/run.py", kind]


def judge(row, has_passed, output):
    if has_passed:
        return UNCLEAR if row.state == "open" else AS_EXPECTED
    if not re.search(row.symptom, output):
        return UNCLEAR
    return {"open": AS_EXPECTED, "rare": AS_EXPECTED, "fixed": BACK, "timed": UNCLEAR}[row.state]


def run(row):
    # Not in /tmp, which may be in memory: some cases need a real disk.
    with tempfile.TemporaryDirectory(dir="/var/tmp", ignore_cleanup_errors=True) as folder:
        os.chmod(folder, 0o755)  # or no case could show that files are readable by others
        with subprocess.Popen(
            command(row.test, folder),
            env={**os.environ, "TMPDIR": folder},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            start_new_session=True,
        ) as process:
            try:
                output = process.communicate(timeout=SECONDS_MAX)[0]
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, signal.SIGKILL)
                output = f"no end in {SECONDS_MAX} s"
    has_passed = process.returncode == 0
    verdict = judge(row, has_passed, output)
    lines = [line for line in output.splitlines() if re.search(row.symptom, line)] or output.splitlines()[-8:]
    detail = "" if has_passed else ": " + " | ".join(line.strip() for line in lines)[:600]
    print(f"{verdict}: bug {row.bug} ({row.state}), {row.test} {'passes' if has_passed else 'fails'}{detail}", flush=True)
    return verdict


def build_0_3():
    """Returns its program, or None if this checkout lacks the history."""
    folder = ROOT / "target/release-0.3"
    archive = subprocess.run(["git", "archive", COMMIT_OF_0_3], cwd=ROOT, capture_output=True)
    if archive.returncode:
        return None
    folder.mkdir(parents=True, exist_ok=True)
    subprocess.run(["tar", "-x"], cwd=folder, input=archive.stdout, check=True)
    build = "cargo build --quiet --release --locked -p huddle --target-dir target"
    return None if subprocess.run(build.split(), cwd=folder).returncode else folder / "target/release/huddle"


def what_is_missing():
    if os.geteuid() != 0:
        return "root"
    if len(os.sched_getaffinity(0)) < CORES_MIN:
        return f"{CORES_MIN} cores"
    return next((tool for tool in TOOLS if not shutil.which(tool)), None)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=lambda path: Path(path).resolve())
    parser.add_argument("bugs", nargs="*", type=int)
    parser.add_argument("--at-once", type=int, default=len(os.sched_getaffinity(0)) // 4)
    args = parser.parse_args()
    missing = what_is_missing()
    previous = None if missing else os.environ.get("PREVIOUS") or build_0_3()
    if not previous:
        print(f"NOT RUN: it needs {missing or 'a build of ' + COMMIT_OF_0_3}")
        return COULD_NOT_RUN
    os.environ.update(HUDDLE=str(args.program), PREVIOUS=str(previous))

    rows = [row for row in read_rows() if not args.bugs or row.bug in args.bugs]
    rows.sort(key=lambda row: not row.test.startswith("audit:"))  # the longest begin first
    with ThreadPoolExecutor(args.at_once) as pool:
        verdicts = collections.Counter(pool.map(run, [row for row in rows if row.test not in ALONE]))
    verdicts.update(run(row) for row in rows if row.test in ALONE)
    print(f"known bugs: {verdicts[AS_EXPECTED]} cases as expected, {verdicts[UNCLEAR]} unclear, {verdicts[BACK]} back")
    return 1 if verdicts[BACK] else COULD_NOT_RUN if verdicts[UNCLEAR] else 0


if __name__ == "__main__":
    sys.exit(main())

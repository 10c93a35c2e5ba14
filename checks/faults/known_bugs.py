#!/usr/bin/env python3
"""Runs the cases of bugs.txt and ../finds/bugs.txt in turn, and compares each outcome with what is expected there.

It needs root. It exits with 1 unless every case ends as expected, and with 77 if this machine lacks what they need.
`cargo xtask ci known-bugs` runs the cases side by side.
"""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

HERE = Path(__file__).resolve().parent
CHECKS = HERE.parent
COULD_NOT_RUN = 77
TOOLS = ["cc", "ip", "mkfs.ext4", "nft", "nsenter", "redis-server", "tc", "tcpdump", "unshare"]
FINDS_TOOLS = ["mkfs.xfs", "node", "php", "ruby"]
# Where the cases find their rigs, and the clients that .ci/stock/install downloads.
SEARCH_PATHS = {
    "PYTHONPATH": ["checks", "checks/faults", "checks/finds", "target/stock/python"],
    "NODE_PATH": [".ci/stock/node_modules"],
}
# They use fixed ports, and change the firewall. The other kinds of case make their own namespaces.
APART = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c", 'ip link set lo up && "$@"; exit', ""]
OVERLOAD_CORES = 6
SECONDS_MAX = 700
OPEN_STATES = ("open", "heavy")
STATES = ("fixed", *OPEN_STATES, "rare", "timed", "release")
# These write 600 MB/s, which delays every sync on that disk by seconds.
FLOODS = {"audit: huge_writes", "audit: huge_writes_and_faults"}
# These keep servers on certain cores, which two of them could choose at once.
PINNED = ("overload:", "audit: loud_sets")
# These need the machine to themselves.
DELICATE = {
    # Its 70 clients take every core that they can get.
    "audit: written_set_limited --seed 4711",
    # Their scripts compute for up to half of a deadline.
    "find: connectors/killed_guess_finds_one_key",
    "find: connectors/killed_guess_finds_one_key --cpu",
    "find: connectors/wild_guesses_fill_the_large_runners",
}
# These need only a core or two without delay, and no real disk. They run together, with their data in memory.
HURRIED = {
    # It fails its set-up unless a server starts within 0.15 s.
    "follower_that_crashes_whenever_it_is_ready",
    # Each has to do a lot of work within a deadline, or begin it within one.
    "find: daily/roll_is_invisible",
    "find: daily/slow_server_is_replaced",
    "find: disks/broken_connections_slow_a_copy_of_large_items",
    "find: transactions/flush_undoes_writes_of_its_second_second",
    "find: transactions/transaction_drops_its_messages",
    "find: transactions/write_overtakes_an_unknown_flush",
}
# These run with them. Their links take half of a write's deadline, and a crowd's syncs can take the rest.
SLOW_LINKS = {"large_writes_fail_with_no_fault", "slow_follower_fails_large_writes"}
# The cases of these bugs write hundreds of MB, and need no real disk. In memory they delay no other's syncs.
BULKY_BUGS = {217, 272, 280, 281, 298, 304, 315, 327, 329, 656}
# These allow a gap of 2 s, and other cases' syncs alone can cause nearly that.
STOPS = {"stop_beside_a_slow_follower", "sound_follower_stops_beside_a_slow_one"}


class Row(NamedTuple):
    bug: int
    state: str
    test: str
    symptom: str

    @property
    def is_find(self) -> bool:
        return self.test.startswith("find:")

    @property
    def name(self) -> str:
        if self.is_find:
            return f"{self.bug}-{self.test.split('/')[1].replace(' ', '')}"
        return f"{self.bug}-{self.test.split(': ')[-1].split()[0]}"


def read_rows() -> list[Row]:
    lists = [HERE / "bugs.txt", CHECKS / "finds/bugs.txt"]
    lines = [line for path in lists for line in path.read_text().splitlines() if line and line[0] != "#"]
    rows = [Row(int(bug), *rest) for bug, *rest in (re.split(r"\s{2,}", line, maxsplit=3) for line in lines)]
    assert all(row.state in STATES for row in rows), "bugs.txt has an unknown state"
    return rows


def command(test: str, program: Path, folder: str) -> list[str | Path]:
    kind, *words = test.split()
    if kind == "find:":
        return [CHECKS / f"finds/{words[0]}.py", *words[1:]]
    if kind == "check:":
        return [CHECKS / "promises/check.py", "--dir", folder, "--only", *words]
    if kind == "audit:":
        return [CHECKS / "independent-audit/run.py", program, "--dir", folder, "--only", *words]
    if kind == "overload:":
        return [HERE / "overload.py", program, *words]
    return [HERE / "run.py", kind]


def complaints(output: str) -> list[str]:
    """Each thing that a failed case found wrong. An audit's breach includes the examples under it."""
    found = re.findall(r"^\tBREACH .*(?:\n\t\t.*)*", output, re.MULTILINE)
    found += re.findall(r"^(?:\w+: )?(?:FAIL|NO VERDICT|void) .*", output, re.MULTILINE)
    for broken in re.findall(r"s late: BROKE ([\w+, ]+)", output):
        found += [f"BROKE {check.strip()}" for check in broken.split(",")]
    return found + re.findall(r"s late: .*(DIDN'T FINISH.*)", output)


def verdict_of_find(exit_code: int, output: str) -> list[str]:
    """A find that shows its bug exits with 1, as Python does after an exception, and says last what it saw."""
    has_shown = exit_code == 1 and "Traceback" not in output
    return output.strip().splitlines()[-1:] if has_shown else []


def environment(row: Row, program: Path, folder: str) -> dict[str, str]:
    paths = {name: ":".join(str(CHECKS.parent / it) for it in folders) for name, folders in SEARCH_PATHS.items()}
    return {**os.environ, **(paths if row.is_find else {}), "HUDDLE": str(program), "TMPDIR": folder}


def objection(row: Row, exit_code: int | None, output: str, is_release: bool = False) -> str | None:
    """What is wrong with this outcome, if anything. A case that hung has no exit code."""
    if exit_code is None:
        return f"it didn't end in {SECONDS_MAX} s"
    if exit_code == 0:
        return "it passes, so change its state in bugs.txt" if row.state in OPEN_STATES else None
    found = verdict_of_find(exit_code, output) if row.is_find else complaints(output)
    if not found:
        return "it fails without a verdict"
    if others := [it for it in found if not re.search(row.symptom, it, re.DOTALL)]:
        return f"it fails in another way than this bug: {others[0].strip()}"
    is_excused = row.state in OPEN_STATES or (row.state in ("rare", "timed") and not is_release)
    return None if is_excused else f"THE BUG SHOWS: {found[0]}"


def run(row: Row, program: Path, is_release: bool) -> bool:
    exit_code: int | None
    # Not in /tmp, which may be in memory: some cases need a real disk.
    parent = "/dev/shm" if row.bug in BULKY_BUGS or row.test in STOPS | HURRIED else "/var/tmp"
    if row.test in DELICATE | SLOW_LINKS:
        os.sync()  # or what the builds wrote would delay its syncs
    with tempfile.TemporaryDirectory(dir=parent, ignore_cleanup_errors=True) as folder:
        os.chmod(folder, 0o755)  # or no case could show that files are readable by others
        log = Path(folder, "output.txt")
        with log.open("w") as file:
            process = subprocess.Popen(
                [*(APART if row.is_find else []), sys.executable, "-B", *command(row.test, program, folder)],
                cwd=CHECKS.parent,
                env=environment(row, program, folder),
                stdout=file,
                stderr=file,
                start_new_session=True,
            )
        try:
            exit_code = process.wait(SECONDS_MAX)
        except subprocess.TimeoutExpired:
            exit_code = None
        finally:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
        output = log.read_text(errors="replace")
    wrong = objection(row, exit_code, output, is_release)
    verdict = f"FAILED: {wrong}" if wrong else "passes" if exit_code == 0 else "fails as expected"
    print(f"{output}{row.name} ({row.state}) {verdict}", flush=True)
    return wrong is None


def lacking_for(rows: list[Row]) -> str | None:
    if os.geteuid() != 0:
        return "root"
    if len(os.sched_getaffinity(0)) < OVERLOAD_CORES and any(row.test.startswith("overload:") for row in rows):
        return f"{OVERLOAD_CORES} cores"
    has_finds = any(row.is_find for row in rows)
    if has_finds and not all((CHECKS.parent / it).exists() for paths in SEARCH_PATHS.values() for it in paths):
        return "the clients of .ci/stock/install"
    tools = TOOLS + FINDS_TOOLS if has_finds else TOOLS
    return next((tool for tool in tools if not shutil.which(tool)), None)


def print_case(row: Row, program: Path) -> None:
    lane = "last" if row.test in FLOODS else "pinned" if row.test.startswith(PINNED) else "timed"
    lane = "alone" if row.test in DELICATE else "calm" if row.test in HURRIED | SLOW_LINKS else lane
    words = [sys.executable, "-B", __file__, str(program), row.name]
    print("case", json.dumps({"name": row.name, "command": words, "lane": lane}))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=lambda path: Path(path).resolve())
    parser.add_argument("names", nargs="*", metavar="NAME", help="a bug's number, or a case's name as --list gives it")
    parser.add_argument("--list", action="store_true", help="list the cases for `cargo xtask ci`, and run none")
    parser.add_argument("--release", action="store_true", help="run the cases that need an idle machine; a miss counts")
    args = parser.parse_args()
    rows = read_rows()
    if unknown := set(args.names) - {name for row in rows for name in (row.name, str(row.bug))}:
        parser.error(f"no such bug or case: {', '.join(sorted(unknown))}")
    if args.names:
        rows = [row for row in rows if {row.name, str(row.bug)} & set(args.names)]
    else:
        states = ("heavy", "rare", "timed", "release") if args.release else ("fixed", "open", "rare", "timed")
        rows = [row for row in rows if row.state in states]
    if lacking := lacking_for([] if args.list else rows):
        print(f"NOT RUN: it needs {lacking}")
        return COULD_NOT_RUN
    if args.list:
        for row in rows:
            print_case(row, args.program)
        return 0
    results = [run(row, args.program, args.release) for row in rows]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Runs the cases of this folder side by side, each in namespaces of its own. It needs root.

    HUDDLE=target/release/huddle run.py [--at-once N] [FILE | CASE]...

FILE is a script's name without `.py`. With no name, every case runs but those of overload.py, which has its own
command. SCRATCH names a folder for the data, and KEEP_LOGS one to which each case's logs are copied.
"""

import argparse
import ast
import importlib
import os
import shutil
import sys
import tempfile
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NoReturn

sys.path.append(str(Path(__file__).resolve().parent.parent))
import rig
from harness.namespaces import run_apart

SECONDS_MAX = 400


def cases_of(script: Path) -> list[str]:
    for node in ast.parse(script.read_text()).body:
        match node:
            case ast.Assign(targets=[ast.Name(id="CASES")], value=ast.List(elts=cases)):
                return [ast.unparse(case) for case in cases]
    return []


def play(file: str, case: str, folder: str) -> NoReturn:
    """A file may have a `Cluster` of its own. A case says what it found wrong with an assertion's message."""
    module, failure = importlib.import_module(file), ""
    try:
        getattr(module, case)(getattr(module, "Cluster", rig.Cluster)(folder))
    except Exception as error:
        line = traceback.extract_tb(error.__traceback__)[1].lineno
        failure = (isinstance(error, AssertionError) and str(error)) or f"the set-up broke, at line {line}: {error!r}"
    print(f"\nFAIL {case}: {failure}" if failure else f"\npass {case}", flush=True)
    # The case's threads and processes end with its namespaces.
    os._exit(bool(failure))


def passes(file: str, case: str) -> bool:
    scratch = tempfile.TemporaryDirectory(dir=os.environ.get("SCRATCH"), ignore_cleanup_errors=True)
    with scratch as folder, tempfile.TemporaryFile("w+", errors="replace") as output:
        code = run_apart("-B", __file__, "--inside", file, case, folder, output=output, seconds=SECONDS_MAX)
        output.seek(0)
        lines = [f"no end in {SECONDS_MAX} s"] if code is None else output.read().splitlines()
        if kept := os.environ.get("KEEP_LOGS"):
            Path(kept, case).mkdir(parents=True, exist_ok=True)
            for log in Path(folder).glob("*.log"):
                shutil.copy(log, Path(kept, case))
    verdicts = [line for line in lines if line.startswith((f"pass {case}", f"FAIL {case}"))]
    print(f"{file}:", verdicts[0] if verdicts else f"NO VERDICT {case}: {' | '.join(lines[-2:])}", flush=True)
    return code == 0 and bool(verdicts)


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*")
    parser.add_argument("--at-once", type=int, default=max(1, (os.cpu_count() or 1) // 4))
    parser.add_argument("--inside", nargs=3, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.inside:
        play(*args.inside)
    scripts = [it for it in sorted(Path(__file__).resolve().parent.glob("*.py")) if it.stem != "overload"]
    known = [(script.stem, case) for script in scripts for case in cases_of(script)]
    if unknown := set(args.names) - {name for pair in known for name in pair}:
        parser.error(f"no such file or case: {', '.join(sorted(unknown))}")
    chosen = [pair for pair in known if not args.names or set(pair) & set(args.names)]
    with ThreadPoolExecutor(args.at_once) as pool:
        results = list(pool.map(lambda pair: passes(*pair), chosen))
    print(f"{sum(results)} of {len(results)} cases pass")
    return not all(results)


if __name__ == "__main__":
    sys.exit(main())

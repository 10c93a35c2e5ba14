"""Runs Redis's own tests against a gateway. They come from Debian's source package.

Every test must pass, unless README.md lists it with a reason, or it fails only because it sends a
command that Huddle doesn't offer. A listed test that passes is an error too, so the list stays true.
"""

import fcntl
import fnmatch
import re
import subprocess
import sys
import tarfile
import unittest
from pathlib import Path

from redis_adapter import RUNS_ALL, TIMED, adapt

# Each part is a case of its own. Its tests write one key at a time, so most of their time is waiting.
PARTS = [["unit/type/string", "unit/type/incr"], ["unit/type/hash", "unit/expire", "unit/keyspace"], ["unit/scan"],
         ["unit/type/set"]]
# These need redis_adapter.py. The tests of users come last in their parts, since their users stay.
ADAPTED = [["unit/type/list", "unit/type/list-2", "unit/type/list-3"], ["unit/type/zset"],
           ["unit/bitops", "unit/bitfield", "unit/hyperloglog"],
           ["unit/dump", "unit/multi", "unit/scripting", "unit/acl-v2"],
           ["unit/pubsub", "unit/pubsubshard", "unit/auth", "unit/acl"]]
# Of these, only the tests that a busy machine may fail.
TIMED_PART = ["unit/dump", "unit/multi", "unit/scripting"]
ADAPTED.append(TIMED_PART)
PARTS += ADAPTED
OPTIONS = ["--durable", "--clients", "1", "--ignore-encoding", "--ignore-digest"]
GUIDE = Path(__file__).with_name("README.md")
CACHE = Path("target/stock/redis-source").resolve()


def fetch_source():
    """Uses the machine's own Debian sources, with lists of its own, so the machine is left as it was."""
    if not list(CACHE.glob("redis_*.orig.tar.*")):
        for folder in "lists/partial", "archives/partial", "sources":
            (CACHE / folder).mkdir(parents=True, exist_ok=True)
        for path in [*Path("/etc/apt").glob("sources.list"), *Path("/etc/apt/sources.list.d").glob("debian*")]:
            text = re.sub(r"(?m)^(Types: )?deb\b(?!-)", r"\1deb-src", path.read_text())
            (CACHE / "sources" / path.name).write_text(text)
        places = ["Etc::SourceList=/dev/null", f"Etc::SourceParts={CACHE}/sources", f"State::Lists={CACHE}/lists",
                  f"Cache={CACHE}"]
        for words in ["update"], ["source", "--download-only", "redis"]:
            command = ["apt-get", *(f"-oDir::{place}" for place in places), *words]
            subprocess.run(command, cwd=CACHE, capture_output=True, timeout=300, check=True)
    return next(CACHE.glob("redis_*.orig.tar.*"))


def listed_patterns(units):
    """The names in the first column of the guide's table, for these files. They may have a `*`."""
    section = "\n".join(line for line in GUIDE.read_text().splitlines() if any(f"| {unit} |" in line for unit in units))
    return [name for cell in re.findall(r"(?m)^\| (`.*?) \|", section) for name in re.findall("`(.*?)`", cell)]


def check(port, scratch, part):
    CACHE.mkdir(parents=True, exist_ok=True)
    try:
        with open(CACHE / "fetching.lock", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            source = fetch_source()
    except (OSError, subprocess.SubprocessError) as error:
        raise unittest.SkipTest(f"NOT RUN: can't get Debian's source package of Redis: {error}") from error
    with tarfile.open(source) as archive:
        archive.extractall(scratch, filter="data")
    root = next(scratch.glob("redis-*"))
    is_timed = PARTS[part] == TIMED_PART
    choice = adapt(root / "tests", is_timed) if PARTS[part] in ADAPTED else ["--tags", "-needs:debug -needs:repl"]
    # Its port is below those that clusters pick, since it binds that only some time after finding it free.
    units = [word for unit in PARTS[part] for word in ("--single", unit)] + ["--baseport", str(5111 + 100 * part)]
    command = ["tclsh", "tests/test_helper.tcl", "--host", "127.0.0.1", "--port", str(port), *OPTIONS, *choice, *units]
    output = subprocess.run(command, cwd=root, env={"PATH": "/usr/bin:/bin"},
                            timeout=None if RUNS_ALL else 1200,
                            capture_output=True, text=True, errors="replace", check=False).stdout
    (CACHE / f"output{part}.txt").write_text(output)
    results = output.split("The End")[0]
    assert len(re.findall(r"(?m)^\[\d+/\d+ done\]", results)) == len(PARTS[part]), output[-3000:]

    passed = re.findall(r"(?m)^\[ok\]: (.*) \(\d+ ms\)$", results)
    # An error outside any test has no name, and cuts its file short.
    failed = [(name.split(" in tests/")[0], text) for name, text in re.findall(r"(?ms)^\[err\]: (.*?)$(.*?)(?=^\[|\Z)", results)]
    assert not is_timed or (len(passed) >= len(TIMED) and not failed), f"passed: {passed}; failed: {failed}"
    patterns = [] if is_timed else listed_patterns(PARTS[part])
    lacking = [name for name, text in failed if "ERR unknown command" in text and "(procedure \"test\"" not in name]
    others = [name for name, _ in failed if name not in lacking]
    unexplained = [name for name in others if not any(fnmatch.fnmatchcase(name, each) for each in patterns)]
    stale = [each for each in patterns if not fnmatch.filter(others, each)]
    print(f"{len(passed)} pass, {len(lacking)} need other commands, {len(others)} are listed", end=" ", file=sys.stderr)
    assert not unexplained and not stale, f"failed: {unexplained}; listed, but didn't fail: {stale}; see {CACHE}"

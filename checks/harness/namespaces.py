"""Gives a case a network, mounts and process ids of its own, so that it can break them. It needs root."""

import subprocess
import sys
from typing import IO

UNSHARE = ["unshare", "--net", "--mount-proc", "--pid", "--kill-child"]


def run_apart(*words: object, output: IO[str], seconds: float) -> int | None:
    """Runs Python with these words, and gives its exit code, or None if it hung. All that it started ends with it."""
    # The shell stays as the first process, and so collects the orphans.
    command = [*UNSHARE, "sh", "-c", 'ip link set lo up && "$@"; exit $?', "sh", sys.executable, *map(str, words)]
    try:
        return subprocess.call(command, stdout=output, stderr=output, timeout=seconds)
    except subprocess.TimeoutExpired:
        return None


def nft(script: str) -> None:
    """Changes the firewall, so call it only within `run_apart`."""
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

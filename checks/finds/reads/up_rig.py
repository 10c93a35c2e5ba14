"""Starts a cluster with `huddle up`, for the scripts beside this file."""

import contextlib
import json
import os
import shutil
import sys
import tempfile
import traceback
from pathlib import Path

from harness.client import Client
from harness.launcher import Up, page

CONTROL = "--control" in sys.argv


@contextlib.contextmanager
def cluster(servers, *options, gateways=1):
    folder = Path(tempfile.mkdtemp())
    up = None
    try:
        up = Up(
            [os.environ["HUDDLE"], "up", "--servers", servers, "--gateways", gateways, "--port", 6400, *options],
            folder / "c",
        )
        yield up
    finally:
        if up:
            up.close()
        shutil.rmtree(folder, ignore_errors=True)


def connect(up, gateway=0, timeout=20):
    return Client(up.gateways[gateway].address, timeout)


def metrics(process):
    lines = (page(f"http://{process.http}/metrics", 2) or "").splitlines()
    pairs = (line.rsplit(" ", 1) for line in lines if line and line[0] != "#")
    return {name.removeprefix("huddle_"): float(value) for name, value in pairs}


def status(client):
    return json.loads(client("HUDDLE.STATUS"))


def keys_of(client, cell, count, prefix="k"):
    """Keys whose home is that cell."""
    found, at = [], 0
    while len(found) < count:
        names = [f"{prefix}{number}" for number in range(at, at + 500)]
        client("MSET", *(word for name in names for word in (name, "")))
        found += [name for name, owner in zip(names, client("HUDDLE.LOCATE", *names), strict=False) if owner == cell]
        client("DEL", *names)
        at += 500
    return found[:count]


def main(test):
    """`test` returns what went wrong, or None."""
    try:
        wrong = test()
    except Exception:
        traceback.print_exc()
        print("the set-up broke")
        sys.exit(2)
    print(wrong or "nothing went wrong")
    sys.exit(1 if wrong else 0)

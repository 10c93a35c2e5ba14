#!/usr/bin/env python3
"""Servers and gateways panic at their start if a sandbox hides `/proc/meminfo`, as systemd's `ProcSubset=pid` does.

`--control` starts the same cluster with all of `/proc`.
"""

from case_rig import CONTROL, connect, huddle_up, run
from harness.launcher import NotUpError

SANDBOX = "unshare", "--mount", "sh", "-c", 'mount -t proc -o subset=pid proc /proc && exec "$@"', ""


def test():
    try:
        huddle_up(3, port=6400, through=() if CONTROL else SANDBOX)
    except NotUpError:
        return "the cluster didn't start"
    client = connect(6400)
    assert client("SET", "colour", "green") == "OK"
    assert client("GET", "colour") == b"green"
    return None


run(test)

#!/usr/bin/env python3
"""`huddle recover --apply` doesn't give up on a hung server in about 20 s, if that server hangs in the commit.

One server's disk is slow, and hangs once all servers are locked. Its cell serves nothing meanwhile. In the control the
disk hangs before the lock.
With `--to-the-end` the case waits for the tool's end, which takes over two minutes.
"""

import json
import subprocess
import sys
import time

from case_rig import CONTROL
from harness import shim
from rig import HUDDLE, with_shims
from zones import run_in_groups

HUNG = 5


def case(cluster):
    shims = with_shims(cluster, slow_ms=200)
    client = cluster.found(6)
    keys = [f"k{i}" for i in range(20)]
    client.fill(keys, "saved")
    seeds = cluster.seeds(range(6))
    plan = json.loads(cluster.tool("recover", "--seeds", seeds, "--json").stdout)
    shims[HUNG].set_syncs(shim.HANG if CONTROL else shim.SLOW)
    command, began = [HUDDLE, "recover", "--seeds", seeds, "--apply", plan["hash"]], time.monotonic()
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tool:
        if not CONTROL:
            assert any("committing" in line for line in tool.stderr), "the run didn't get as far as its commit"
            shims[HUNG].set_syncs(shim.HANG)
        try:
            tool.wait(160 if "--to-the-end" in sys.argv else 60)
        except subprocess.TimeoutExpired:
            tool.kill()
            print(tool.stderr.read(), "Meanwhile EXISTS gets", client("EXISTS", *keys))
            return "the tool still waited for the hung server after 60 s"
        print(tool.stderr.read())
    seconds = time.monotonic() - began
    print(
        f"The tool ended after {seconds:.0f} s, with the code {tool.returncode}. EXISTS gets", client("EXISTS", *keys)
    )
    return seconds > 60 and f"the tool waited {seconds:.0f} s for the hung server"


run_in_groups(case)

#!/usr/bin/env python3
"""After a salvage, the loss of ONE disk costs a cell all its keys, though its other two disks are sound and run.

A cell's machines all stop, and two boot again, so it waits. The plan says that two of its disks answer and nothing
is lost. It keeps one of them, and has the other server begin on an empty disk. The kept disk fails while it is
being copied. Then the third machine boots too, with its own folder, and the operator recovers again. In the control
the kept disk fails after the copy.

With `--bad-page` nothing fails at that moment. The kept disk has one flipped bit from before the recovery, which
the copy meets. That form's control flips no bit.
"""

import glob
import json
import os
import sys
import time

from case_rig import CONTROL, wait_for_mend
from harness import shim
from rig import is_ready, roles, with_shims, within
from zones import run_in_groups

CELL, VALUE = 2, "v" * 100_000
BAD_PAGE = "--bad-page" in sys.argv


def flip_a_bit(folder):
    [path] = glob.glob(f"{folder}/cell-{CELL}/**/table-*[0-9]", recursive=True)
    with open(path, "r+b") as table:
        table.seek(table.read().index(b"v" * 8000, 100_000_000) + 4000)
        table.write(b"w")


def case(cluster):
    shims = with_shims(cluster, slow_ms=100)
    client = cluster.found(9)
    keys = client.keys_of(CELL, 2000, 3)
    client.fill(keys, VALUE)
    time.sleep(3)
    *pair, late = roles(client, CELL)
    cluster.stop(*pair, late)
    cluster.start(*pair)
    time.sleep(4)

    # Slow syncs stand for a cell that takes some seconds to copy.
    for server in pair:
        shims[server].set_syncs(shim.SLOW)
    kept = json.loads(cluster.tool("recover", "--seeds", cluster.seeds(range(9)), "--json").stdout)["cells"][CELL][
        "from"
    ]
    kept = pair[0] if kept is None else kept
    if BAD_PAGE and not CONTROL:
        flip_a_bit(cluster.data(kept))
    plan = cluster.recover()
    print(plan.text)
    assert plan.cells("lost") == []
    time.sleep(1)
    if CONTROL:
        wait_for_mend(client)
        assert within(30, lambda: all(is_ready(client, server) for server in pair))
    if not BAD_PAGE:
        cluster.stop(kept)
        cluster.wipe(kept)
        cluster.start(kept)
    for server in pair:
        shims[server].set_syncs(shim.WORK)
    if BAD_PAGE and within(10, lambda: cluster.processes[kept].poll() is not None):
        cluster.start(kept)
    cluster.start(late)
    if within(15, lambda: client("EXISTS", *keys) == len(keys)):
        return None

    print({server: sorted(os.listdir(cluster.data(server))) for server in (*pair, late)})
    print(f"With --keep {late}:", cluster.tool("recover", "--seeds", cluster.seeds(range(9)), "--keep", late).stdout)
    plan = cluster.recover()
    print("Without it:", plan.text)
    assert within(60, lambda: isinstance(client("EXISTS", *keys), int)), "the second recovery didn't end"
    if gone := len(keys) - client("EXISTS", *keys):
        verdict = plan.fields["cells"][CELL]["verdict"]
        return f"one disk failed, but the cell is {verdict}, and {gone} of its {len(keys)} keys are gone"


run_in_groups(case)

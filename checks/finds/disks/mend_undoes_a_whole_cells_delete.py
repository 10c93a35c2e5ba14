#!/usr/bin/env python3
"""A recovery brings back keys that a WHOLE cell had deleted, with values from before their last write.

Keys whose home is cell 3 move to cell 2, and on to cell 0 while one server of cell 2 is down. They are overwritten
there. Cell 3 dies, and cell 0 confirms their deletion. Then cell 2 is salvaged from the server that was down, and cell
3 is given up. The control deletes nothing, and requires the latest values. With `--other-cell` the keys' last owner
is cell 1. With `--afterwards` they are deleted only after the plan has been applied.
"""

import sys
import time

from case_rig import CONTROL, wait_for_mend
from power import run_on_disks
from rig import roles, within

OWNER = int("--other-cell" in sys.argv)
AFTERWARDS = "--afterwards" in sys.argv


def move(client, cell, keys):
    def has_moved():
        client("HUDDLE.MOVE", cell, *keys)
        return set(client("HUDDLE.LOCATE", *keys)) == {cell}

    assert within(30, has_moved), "the keys didn't move"
    time.sleep(2)


def case(cluster):
    client = cluster.found(12)
    keys = client.keys_of(3, 60, 4)
    client.fill(keys, "first")
    move(client, 2, keys)
    (*doomed, survivor), home = roles(client, 2), roles(client, 3)
    cluster.stop(survivor)
    move(client, OWNER, keys)
    assert all(client("SET", key, "second") == "OK" and client("GET", key) == b"second" for key in keys)

    cluster.stop(*home, *doomed)
    if not CONTROL and not AFTERWARDS:
        assert all(client("DEL", key) == 1 for key in keys), "a delete wasn't confirmed"
    cluster.wipe(*doomed)
    cluster.start(*doomed, survivor)
    plan = cluster.recover()
    print(plan.text)
    assert plan.losses() == ([2], [3])
    if not CONTROL and AFTERWARDS:
        time.sleep(3)
        assert all(client("DEL", key) == 1 for key in keys), "a delete wasn't confirmed"
    wait_for_mend(client)
    assert within(20, lambda: isinstance(client("EXISTS", *keys), int))
    expected = b"second" if CONTROL else None
    if wrong := [found for key in keys if (found := client("GET", key)) != expected]:
        return f"{len(wrong)} of {len(keys)} keys that the whole cell {OWNER} left as {expected} read as {set(wrong)}"


run_on_disks(case)

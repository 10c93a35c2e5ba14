#!/usr/bin/env python3
"""A salvage from a damaged log loses writes from long before the time that its plan prints.

A client saves a key every 50 ms for 8 s, a few of them large enough to fill one file of the log.
Then all servers stop, two lose their disks, and one bit of an early write is flipped in the third's log. The control
leaves that bit alone. With `--old-table` the log is sound, and the table's file is put back to what it was at the
start, after enough writes for the log to have been trimmed.
"""

import glob
import os
import shutil
import sys
import time
from pathlib import Path

from case_rig import CONTROL, wait_for_mend
from power import run_on_disks
from rig import roles, within

OLD_TABLE = "--old-table" in sys.argv


def flip_a_bit(disk, key):
    for log in map(Path, glob.glob(f"{disk}/log/*.raftlog")):
        contents = bytearray(log.read_bytes())
        if (place := contents.find(key.encode())) > 0:
            contents[place] ^= 1
            log.write_bytes(contents)
            return
    raise AssertionError("the log lacks that write")


def case(cluster):
    client = cluster.found(3)
    *doomed, survivor = roles(client, 0)
    disk = f"{cluster.data(survivor)}/cell-0/current"
    table = min(glob.glob(f"{disk}/table-*"))
    if OLD_TABLE:
        assert client("SET", "first", "confirmed") == "OK"
        time.sleep(12)  # For a checkpoint.
        shutil.copy(table, f"{cluster.folder}/old-table")
    saved, end = {}, time.time() + (35 if OLD_TABLE else 8)
    while time.time() < end:
        key = f"order:{len(saved):05}"
        assert client("SET", key, os.urandom(300_000 if OLD_TABLE or 10 <= len(saved) < 18 else 100)) == "OK"
        saved[key] = time.time()
        time.sleep(0.05)
    cluster.stop(0, 1, 2)
    cluster.wipe(*doomed)
    if not CONTROL:
        shutil.copy(f"{cluster.folder}/old-table", table) if OLD_TABLE else flip_a_bit(disk, "order:00005")
    cluster.start(0, 1, 2)
    time.sleep(2)
    plan = cluster.recover()
    print(plan.text)
    assert plan.losses() == ([0], [])
    wait_for_mend(client)
    assert within(20, lambda: isinstance(client("EXISTS", *saved), int))
    found = dict(zip(saved, client.pipeline([["EXISTS", key] for key in saved]), strict=True))
    assert set(found.values()) <= {0, 1}
    if gone := [key for key, at in saved.items() if not plan.allows(0, [(at, 1)], found[key] or None)]:
        early = plan.fields["cells"][0]["complete_at_unix_millis"] / 1000 - saved[gone[0]]
        return f"{len(gone)} of {len(saved)} keys are gone, though confirmed up to {early:.1f} s before the plan's time"


run_on_disks(case)

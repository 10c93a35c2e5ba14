#!/usr/bin/env python3
"""One bad byte in a value on a cell's last disk costs the whole cell, and not that key.

A string with an expiry and a hash that is stored in pages each get a bad byte, and the other two disks are lost. The
plan must name those two keys, and all others must be kept, also once the two new servers have only their copies to go
by. The control spoils nothing. With `--large` the table is one that a server opens before it has checked its values.
"""

import mmap
import os
import sys
from pathlib import Path

from case_rig import CONTROL, existing, main, ok, until, wait_for_mend
from rig import roles

ITEMS = 7000 if "--large" in sys.argv else 200
MARKS = b"a part of the string", b"a part of the hash"


def spoil(table):
    with table.open("r+b") as file, mmap.mmap(file.fileno(), 0) as data:
        for mark in MARKS:
            while (at := data.find(mark)) >= 0:
                data[at] = 0


def has_marks(table, marks):
    with table.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data:
        return all(data.find(mark) >= 0 for mark in marks)


def case(cluster):
    client, keys = cluster.found(3), [f"item:{it}" for it in range(ITEMS)]
    client.fill(keys, os.urandom(40000))
    ok(client, "SET", "string", os.urandom(2000) + MARKS[0], "EX", 3600)
    fields = [word for it in range(500) for word in (it, os.urandom(1000) + MARKS[1] * (it == 250))]
    assert client("HSET", "hash", *fields) == 500
    *doomed, survivor = roles(client, 0)
    table = min(Path(cluster.data(survivor), "cell-0/current").glob("table-*"))
    until("the values are in the table", lambda: has_marks(table, MARKS), 60, 0.5)
    ok(client, "SET", keys[0], "of a later checkpoint")
    until("that checkpoint has ended", lambda: has_marks(table, [b"of a later checkpoint"]), 60, 0.5)
    cluster.stop(0, 1, 2)
    cluster.wipe(*doomed)
    if not CONTROL:
        spoil(table)
    cluster.start(0, 1, 2)
    plan = cluster.recover()
    print(plan.text)
    wait_for_mend(client)
    client.wait_for_cells(1)
    cluster.stop(survivor)
    until("the keys can be read", lambda: isinstance(client("EXISTS", "string"), int), 60)
    named = sorted(it["key"] for it in plan.fields["cells"][0]["lost_keys"])
    absent = [key for key in ("hash", "string") if client("EXISTS", key) == 0]
    left, count = existing(client, keys), client("DBSIZE")
    expected = [] if CONTROL else ["hash", "string"]
    is_right = named == absent == expected and left == ITEMS == count - 2 + len(absent)
    return not is_right, f"the plan named {named}, {absent} are absent, and {left} of {ITEMS} others are left"


main(case)

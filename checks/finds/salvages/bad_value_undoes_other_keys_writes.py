#!/usr/bin/env python3
"""A salvage around a bad value undoes writes to other keys without naming them, and leaves values that they never had.

`product` is in the table. A script that only reads it sets `balance` from 5 to 1000, and INCR makes that 1001. A
transaction that only watches it sets `order`. A last SET shows that the surviving disk has all that. Then two disks
are lost, and `product` has a bad byte on the third. Each key must have its last value, or be named and have an
earlier one. The control spoils nothing.
"""

import mmap
import os
from pathlib import Path

from case_rig import CONTROL, main, ok, until, wait_for_mend
from rig import roles

MARK = b"a part of the product"


def has(table, mark):
    return mark in table.read_bytes()


def case(cluster):
    client = cluster.found(3)
    client.fill([f"item:{it}" for it in range(200)], os.urandom(40000))
    ok(client, "SET", "product", os.urandom(2000) + MARK)
    ok(client, "SET", "balance", 5)
    survivor, *doomed = roles(client, 0)
    table = min(Path(cluster.data(survivor), "cell-0/current").glob("table-*"))
    until("the value is in the table", lambda: has(table, MARK), 60, 0.5)
    ok(client, "SET", "item:0", "of a later checkpoint")
    until("that checkpoint has ended", lambda: has(table, b"of a later checkpoint"), 60, 0.5)
    script = "if redis.call('EXISTS', KEYS[1]) == 1 then return redis.call('SET', KEYS[2], 1000) end"
    assert client("EVAL", script, 2, "product", "balance") == "OK"
    assert client("INCR", "balance") == 1001
    assert client.pipeline([("WATCH", "product"), ("MULTI",), ("SET", "order", "paid"), ("EXEC",)])[-1] == ["OK"]
    ok(client, "SET", "last", "kept")
    ok(client, "SET", "padding", 1)
    cluster.stop(0, 1, 2)
    cluster.wipe(*doomed)
    with table.open("r+b") as file, mmap.mmap(file.fileno(), 0) as data:
        while not CONTROL and (at := data.find(MARK)) >= 0:
            data[at] = 0
    cluster.start(0, 1, 2)
    plan = cluster.recover()
    print(plan.text)
    wait_for_mend(client)
    client.wait_for_cells(1)
    keys = "balance", "order", "last"
    values = until("the keys can be read", lambda: isinstance(it := client("MGET", *keys), list) and it)
    assert values[2] == b"kept", "the disk lacked the last writes"
    named = [it["key"] for it in plan.fields["cells"][0]["lost_keys"]]
    histories = {"balance": [b"5", b"1000", b"1001"], "order": [None, b"paid"]}
    allowed = [history if key in named else history[-1:] for key, history in histories.items()]
    is_right = values[0] in allowed[0] and values[1] in allowed[1] and "last" not in named
    return not is_right, f"the plan named {named}; balance, order and last are {values}"


main(case)

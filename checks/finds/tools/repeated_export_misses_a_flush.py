#!/usr/bin/env python3
"""`export --only-missing` to a Huddle that has the keys already exits with 0, though that was flushed meanwhile.

It watches only keys that it writes, and has written none before the flush. `--control` leaves the option out.
"""

import case_rig
from data_tools import export_beside_a_flush, huddle, tool

KEYS = 60_000


def case():
    source, target = huddle(6400), huddle(6600)
    source.many(("MSET", *(it for i in range(at, KEYS, 100) for it in (f"k{i}", "v" * 100))) for at in range(100))
    assert tool("export", "--to=redis://127.0.0.1:6600", "--connections=1")[0] == 0
    code, output = export_beside_a_flush(target, KEYS * 100 // 2, *([] if case_rig.CONTROL else ["--only-missing"]))
    keys = target("DBSIZE")
    return code == 0 and keys < KEYS, f"exit {code} with {keys} of {KEYS} keys: {output}"


case_rig.run(case)

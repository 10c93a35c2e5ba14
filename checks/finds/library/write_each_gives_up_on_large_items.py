#!/usr/bin/env python3
"""`write_each` gives a time to live to each of 700 strings of 1 MB, in a sound and idle cluster.

It is said to take as long as it needs. But it sizes its lots by the changes' own bytes, so all go as one commit, which
is halved until the pieces fit. Those then run at once, and some miss their deadline and end as not applied. The control
gives the same changes to `write_each` 20 at a time. It needs about 4 GB of disk.
"""

import case_rig
import library_program

KEYS = 700


def case(cluster):
    path = library_program.program()
    gateway = cluster.found(3)
    gateway.fill([f"photo:{i}" for i in range(KEYS)], "x" * 1_000_000)
    gateway.wait_for_cells(1)
    ended = library_program.call(path, cluster, "expire-all", KEYS, 20 if case_rig.CONTROL else KEYS)
    assert ended.returncode == 0, ended.stderr
    lasting = gateway.pipeline([("TTL", f"photo:{i}") for i in range(KEYS)]).count(-1)
    return f'"applied": {KEYS}' not in ended.stdout, f"{ended.stdout.strip()}, and {lasting} keys have no time to live"


case_rig.main(case)

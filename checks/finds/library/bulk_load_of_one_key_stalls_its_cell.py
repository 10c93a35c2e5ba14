#!/usr/bin/env python3
"""`write_each` loads a hash with a million small fields, one change for each, into a sound and idle cluster.

Its documentation says that the changes go a few thousand at a time. But one key's changes go up to 18 MiB at a time, as
one log entry that holds up the cell for seconds. The cell holds elections, other clients' writes fail, and half a
million changes may end as unknown. It tries three keys. The control gives the same changes to `write_each` 4,000 at a
time.
"""

import re
import threading
import time
from pathlib import Path

import case_rig
import library_program

FIELDS = 1_000_000


def case(cluster):
    path = library_program.program()
    gateway = cluster.found(3)
    waits, errors, done = [0], [], threading.Event()

    def write_another_key():
        client = case_rig.connect(20051)
        while not done.wait(0.02):
            began, reply = time.monotonic(), client("SET", "other", 1)
            waits.append(time.monotonic() - began)
            errors.extend([reply] * (reply != "OK"))

    def term():
        return max(
            int(it) for i in range(3) for it in re.findall(r"term=(\d+)", Path(cluster.folder, f"{i}.log").read_text())
        )

    first_term, results = term(), []
    threading.Thread(target=write_another_key, daemon=True).start()
    for key in "hash:1", "hash:2", "hash:3":
        ended = library_program.call(path, cluster, "load-hash", key, FIELDS, 4000 if case_rig.CONTROL else FIELDS)
        assert ended.returncode == 0, ended.stderr
        results.append(ended.stdout.strip())
        time.sleep(5)
        gateway.wait_for_cells(1)
    done.set()
    beside = f"another client's SET waited up to {max(waits):.1f} s and failed {len(errors)} times"
    is_wrong = errors or any(f'"applied": {FIELDS}' not in it for it in results)
    return is_wrong, f"{'; '.join(results)}; {beside}; the cell's term rose by {term() - first_term}"


case_rig.main(case)

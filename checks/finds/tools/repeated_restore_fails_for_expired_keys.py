#!/usr/bin/env python3
"""A restore that is run again fails, and says that keys "exist with other values" which have only expired.

Nobody writes, and there is no fault. `--import` repeats an import instead. With `--control` no key expires meanwhile.
"""

import sys
import time

import case_rig

KEYS = 60_000


def case(cluster):
    client, backup = cluster.found(6), f"{cluster.folder}/sessions.backup"
    is_import = "--import" in sys.argv
    source = case_rig.redis(cluster) if is_import else client
    first = int(time.time() * 1000) + (3_600_000 if case_rig.CONTROL else 1000)
    for start in range(0, KEYS, 500):
        sets = [("SET", f"session:{i}", "v", "PXAT", first + i) for i in range(start, start + 500)]
        assert set(source.pipeline(sets)) == {"OK"}
    if is_import:
        words = "import", "--from", "redis://127.0.0.1:7000"
    else:
        assert case_rig.tool(client, "backup", "--to", backup)[0] == 0
        case_rig.ok(client, "FLUSHALL")
        words = "restore", "--from", backup
    assert case_rig.tool(client, *words)[0] == 0
    code, output = case_rig.tool(client, *words)
    return code != 0, f"the second run exits with {code}: {output[:110]} ... {output[-230:]}"


case_rig.main(case)

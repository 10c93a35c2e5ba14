#!/usr/bin/env python3
"""A pipelined write takes effect before the FLUSHDB in front of it, if that ends as UNKNOWN. It takes no fault.

One packet has SET, FLUSHDB, SELECT 1 and SET done. The database is large, so the flush runs out of time. Another client
then sees `done`, and afterwards the old keys. `--control` sets `done` in the flushed database, where it is held back.
"""

import case_rig
import rig


def case(cluster):
    filler = cluster.found(3)
    keys = [f"old{i}" for i in range(600_000)]
    for at in range(0, len(keys), 30_000):
        filler.fill(keys[at : at + 30_000], "v")
    client, database = cluster.gateway(range(3), "--deadline-ms", 400), 0 if case_rig.CONTROL else 1
    assert rig.within(20, lambda: client("SET", "warm", 1) == "OK")
    _, flush, _, write = client.pipeline([("SET", "x", 1), ("FLUSHDB",), ("SELECT", database), ("SET", "done", 1)])
    assert flush.startswith("UNKNOWN"), flush
    left = filler("EXISTS", *keys[:1000])
    return (
        write == "OK" and left > 0,
        f"the flush gave UNKNOWN, the SET gave {write}, and then {left} of 1000 old keys were left",
    )


case_rig.main(case)

#!/usr/bin/env python3
"""While an added cell hasn't started, a gateway that died long ago still stops a sound cell's writes.

Nine servers, three spares and two gateways. A spare dies just as a cell is added, so that cell stays `new`. The second
gateway is killed. 30 s later two servers of cell 2 are killed, one of which has a bundle of cell 1's keys. A write to
one of those keys should wait once, for under 0.5 s, since the three didn't fail within 2 s of each other. `--control`
adds no cell.
"""

import time

from case_rig import CONTROL, main, status, until
from rig import roles

PATIENCE = 20


def case(cluster):
    client = cluster.found(9, "--threads", 1)
    cluster.start(9, 10, 11)
    assert cluster.gateway(range(3))("GET", "warm") is None
    until("the spares are up", lambda: sum(it["up"] for it in status(client)["servers"]) == 12)
    client.fill(copied := client.keys_of(1, 10, 3), "1")
    time.sleep(2)
    cluster.stop(11)
    if not CONTROL:
        print("add-cell:", client("HUDDLE.ADMIN", "ADD-CELL"))
    time.sleep(2)
    cluster.stop("gateway-2")
    time.sleep(30)
    seen = status(client)
    print("verdict:", seen["verdict"], "stages:", stages := [it["stage"] for it in seen["cells"]])
    assert CONTROL or stages[3:] == ["new"], "the added cell has started"
    _, holder, peer = roles(client, 2)
    until("the bundle is made", lambda: client("HUDDLE.BUNDLE", holder, *copied) == len(copied))
    time.sleep(1)
    cluster.stop(holder, peer)
    began, errors = time.monotonic(), 0
    while client("SET", copied[0], 2) != "OK" and time.monotonic() < began + PATIENCE:
        errors += 1
    waited = time.monotonic() - began
    outcome = "still failed" if waited >= PATIENCE else "went through"
    return (
        waited > 5,
        f"the write {outcome} after {waited:.1f} s and {errors} errors, though the gateway had died 30 s earlier",
    )


main(case)

#!/usr/bin/env python3
"""A connection whose FLUSHDB lost a cell refuses every command, even after a recovery has made all cells healthy.

One server of the cell is stopped early, and the other two are lost during the flush. The cell is salvaged from the
first, whose log is shorter than the flush's hold. With `--control` the other two return instead.
"""

import threading

import case_rig
import rig


def case(cluster):
    client = cluster.found(9)
    cluster.start(9, 10, 11)
    keys, other = [f"old{i}" for i in range(200_000)], rig.Client(client.port)
    client.fill(keys, "v" * 100)
    (healthy,), (counter,), (*victims, early) = client.keys_of(0, 1, 3), client.keys_of(2, 1, 3), rig.roles(client, 2)
    cluster.stop(early)
    for _ in range(5000):
        client("INCR", counter)

    def kill():
        case_rig.until("a key has gone", lambda: None in other("MGET", *keys[:100]), gap=0.001)
        cluster.stop(*victims)

    killer = threading.Thread(target=kill)
    killer.start()
    reply = client("FLUSHDB")
    killer.join()
    assert reply.startswith("UNKNOWN"), reply
    cluster.start(early)
    if case_rig.CONTROL:
        cluster.start(*victims)
    else:
        cluster.recover()
        case_rig.wait_for_mend(other)
    other.wait_for_cells(3)
    reads = rig.within(20, lambda: client("GET", healthy) is None)
    return not reads, f"with all cells healthy, a GET gives {client('GET', healthy)}"


case_rig.main(case)

#!/usr/bin/env python3
"""A connection whose FLUSHDB lost a cell refuses every command, even after a recovery has made all cells healthy.

One server of the cell is stopped early, and the other two are lost during the flush. The cell is salvaged from the
first, whose log is shorter than the flush's hold. With `--control` the other two return instead.
"""

from concurrent.futures import ThreadPoolExecutor

import case_rig
import rig

KEYS = [f"old{i}" for i in range(200_000)]


def lose_a_cell_in_a_flush(cluster, client, other):
    """Gives the servers that it has stopped. On a busy machine the flush may end first, or not begin."""
    for _ in range(5):
        client.fill(KEYS, "v" * 100)
        (counter,), (*victims, early) = client.keys_of(2, 1, 3), rig.roles(client, 2)
        cluster.stop(early)
        for _ in range(5000):
            client("INCR", counter)
        with ThreadPoolExecutor() as pool:
            flush = pool.submit(client, "FLUSHDB")
            while not flush.done() and None not in list(other("MGET", *KEYS[:100])):
                pass
            cluster.stop(*victims)
        if flush.result().startswith("UNKNOWN"):
            return victims, early
        cluster.start(*victims, early)
        other.wait_for_cells(3)
    raise AssertionError(flush.result())


def case(cluster):
    client = cluster.found(9)
    cluster.start(9, 10, 11)
    (healthy,), other = client.keys_of(0, 1, 3), rig.Client(client.port)
    victims, early = lose_a_cell_in_a_flush(cluster, client, other)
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

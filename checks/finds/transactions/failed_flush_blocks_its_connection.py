#!/usr/bin/env python3
"""After a cell has died during a FLUSHDB, that connection can't use the healthy cells, in any database.

Two servers of one cell in three are killed once the first keys have gone, so the flush ends with UNKNOWN. The same
connection then has 20 s to read a key of another database in a healthy cell. `--control` uses a new connection.
"""

import threading

import case_rig
import rig


def case(cluster):
    client = cluster.found(9)
    keys = [f"old{i}" for i in range(200_000)]
    client.fill(keys, "v" * 100)
    (healthy,), victims, other = client.keys_of(0, 1, 3), rig.roles(client, 2)[:2], rig.Client(client.port)
    assert other.pipeline([("SELECT", 1), ("SET", healthy, "kept"), ("SELECT", 0)]) == ["OK"] * 3

    def kill():
        case_rig.until("a key has gone", lambda: None in other("MGET", *keys[:100]), gap=0.001)
        cluster.stop(*victims)

    killer = threading.Thread(target=kill)
    killer.start()
    reply = client("FLUSHDB")
    killer.join()
    assert reply.startswith("UNKNOWN"), reply
    reader = rig.Client(client.port) if case_rig.CONTROL else client
    reader("SELECT", 1)
    reads = rig.within(20, lambda: reader("GET", healthy) == b"kept")
    return not reads, f"the flush gave {reply}; a GET in database 1 of a healthy cell gives {reader('GET', healthy)}"


case_rig.main(case)

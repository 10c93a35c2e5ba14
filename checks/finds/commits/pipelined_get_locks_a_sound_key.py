#!/usr/bin/env python3
"""A key in a sound cell, which nobody writes, fails for every client while another cell is down (P29, G6).

One client has pipelined GETs of it beside INCRs of a key in the cell that dies, with no MULTI. The gateway joins them
in one commit, whose share keeps the key locked. `--control` sends the same commands one at a time.
"""

import time

import rig
from case_rig import CONTROL, main


def case(cluster):
    client = cluster.found(9)
    other = cluster.gateway(range(3))
    (page,), (counter,) = client.keys_of(0, 1, 3), client.keys_of(1, 1, 3)
    client.fill([page], "tea")
    commands = [("INCR", counter), ("GET", page)] * 3
    followers = rig.roles(client, 1)[1:]
    assert client.pipeline(commands)[-1] == b"tea" == other("GET", page)
    cluster.stop(*followers)
    own = [client(*it) for it in commands] if CONTROL else client.pipeline(commands)
    time.sleep(10)
    reads = [other("GET", page) for _ in range(2)]
    write = other("SET", page, "coffee")
    own = [str(it)[:11] for it in own]
    return reads != [b"tea"] * 2 or write != "OK", f"it got {own}; 10 s later another gateway got {reads}, {write}"


main(case)

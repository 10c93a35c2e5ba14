#!/usr/bin/env python3
"""A program on the library ends cleanly during an election, and later blocks a sound cell's writes without a bound.

A server of cell 2 has a bundle of cell 1's keys. Cell 1's leader is killed and started again, and the program ends
during the election, with `give_up_copies` and exit code 0. Three seconds later, that server and one of its peers are
killed. No gateway or program ever fails. Cell 1 is whole, but refuses writes to those keys for as long as cell 2 is
down.

`--gateway` stops a second gateway with SIGTERM in place of the program. In the control it ends a second before the
first kill.
"""

import signal
import subprocess
import sys
import time

import case_rig
import library_program
from rig import roles

SECONDS = 40


def start_router(cluster, path, key):
    """Gives what stops it cleanly, and returns its exit code."""
    if not path:
        cluster.gateway(range(3))("INCR", key)
        process = cluster.processes.pop("gateway-2")
        return lambda: process.send_signal(signal.SIGTERM) or process.wait(30)
    process = case_rig.spawn(path, cluster.seeds(range(3)), "work-and-leave", key, stdin=subprocess.PIPE)
    assert process.stdout.readline() == "ready\n"
    return lambda: process.stdin.close() or process.wait(30)


def case(cluster):
    path = None if "--gateway" in sys.argv else library_program.program()
    client = cluster.found(9)
    *copied, plain = keys = client.keys_of(1, 11, 3)
    client.fill(keys, "1")
    leader, (_, holder, peer) = roles(client, 1)[0], roles(client, 2)
    assert client("HUDDLE.BUNDLE", holder, *copied) == len(copied)
    stop_router = start_router(cluster, path, plain)
    time.sleep(2)
    if case_rig.CONTROL:
        assert stop_router() == 0
        time.sleep(1)
    cluster.stop(leader)
    time.sleep(0.1)
    assert case_rig.CONTROL or stop_router() == 0
    cluster.start(leader)
    time.sleep(3)
    assert client("SET", plain, 2) == "OK"
    cluster.stop(holder, peer)

    began, errors = time.monotonic(), 0
    while (reply := client("SET", copied[0], 3)) != "OK" and time.monotonic() < began + SECONDS:
        errors += 1
        time.sleep(0.2)
    took = time.monotonic() - began
    health = [it["health"] for it in client.status()["cells"]]
    return (
        took > 15,
        f"a key of cell 1 took no write for {took:.1f} s, {errors} SETs failed, "
        f"the last reply was {reply}, the cells are {health}",
    )


case_rig.main(case)

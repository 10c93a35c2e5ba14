#!/usr/bin/env python3
"""With no fault, a drain makes a large {tag} refuse new keys, and reads of absent ones, for many seconds.

A cell holds 500,000 small keys of one tag (--keys=N for another number). While it is drained, one client adds keys to
the tag, and another reads keys that it lacks. Promises O20 and X8 say that none of those fails.
--control: the same keys, with a thousand tags.
"""

import sys
import threading
import time

from backup_cluster import Cluster
from case_rig import CONTROL, Refused, run

KEYS = next((int(it[7:]) for it in sys.argv if it.startswith("--keys=")), 500_000)


def name(n):
    return f"{{shop{n % 1000 if CONTROL else 0:03}}}:visitor:{n:021}"


def check():
    cluster = Cluster(6)
    client = cluster.client()
    client.many(
        (("MSET", *[it for n in range(at, at + 2000) for it in (name(n), "v")]) for at in range(0, KEYS, 2000)), step=2
    )
    failures, over = [], threading.Event()

    def work(command):
        own, n = cluster.client(), KEYS
        while not over.wait(0.02):
            n, began = n + 1, time.monotonic()
            try:
                own(*command(n))
            except Refused as error:
                failures.append((began, time.monotonic(), command(n)[0], str(error)))

    commands = (lambda n: ("SET", name(n), "v")), (lambda n: ("GET", name(-n)))
    threads = [threading.Thread(target=work, args=(it,), daemon=True) for it in commands]
    for thread in threads:
        thread.start()
    time.sleep(2)
    assert not failures, failures
    code, said = cluster.tool("admin", "drain", client("HUDDLE.LOCATE", name(0))[0])
    assert code == 0, said
    ordered = time.monotonic()
    while time.monotonic() < min(max([ordered + 20] + [it[1] + 5 for it in failures]), ordered + 150):
        time.sleep(0.2)
    over.set()
    for thread in threads:
        thread.join()
    if failures:
        span, kinds = failures[-1][1] - failures[0][0], sorted({it[2] for it in failures})
        return (
            f"{len(failures)} of {kinds} failed over {span:.1f} s, "
            f"and the verdict is {cluster.status()['verdict']}: {failures[0][3]}"
        )


run(check)

#!/usr/bin/env python3
"""A SETEX that is refused for its time to live erases another client's confirmed write of that key. No fault.

One client sends `MSET a N b N`, with the keys in two cells, and reads both back. Others, at a second gateway, send
pipelines of `SETEX a 0 x` (which gets Redis's "invalid expire time", and must change nothing) and `SET c x`.
The control's refused command is `SET a x NX EX 0`, which gets the same error.
With `--multi` the two commands are a transaction instead of a pipeline. That form must pass too."""

import multiprocessing
import sys
import time

from case_rig import CONTROL, main
from rig import Client, Error


def disturb(port, a, c):
    client = Client(port)
    commands = [["SET", a, "x", "NX", "EX", 0] if CONTROL else ["SETEX", a, 0, "x"], ["SET", c, "x"]]
    while True:
        client.pipeline([["MULTI"], *commands, ["EXEC"]] if "--multi" in sys.argv else commands)


def case(cluster):
    client = cluster.found(6)
    second = cluster.gateway(range(6))
    (a,), (b, *others) = client.keys_of(0, 1, 2), client.keys_of(1, 7, 2)
    assert "invalid expire time" in client("SETEX", a, 0, "x")
    workers = [multiprocessing.Process(target=disturb, args=(second.port, a, c), daemon=True) for c in others]
    for worker in workers:
        worker.start()
    confirmed, lost, end = 0, [], time.time() + 40
    try:
        for n in range(1, 10**9):
            if time.time() > end or len(lost) >= 5:
                break
            if client("MSET", a, n, b, n) == "OK":
                confirmed += 1
                got = client("GET", a), client("GET", b)
                if any(not isinstance(it, Error) and it != b"%d" % n for it in got):
                    time.sleep(0.5)
                    lost.append(
                        f"MSET a {n} b {n} gave OK, then a={got[0]} b={got[1]}, and 0.5 s later a={second('GET', a)}"
                    )
        assert confirmed and all(worker.is_alive() for worker in workers)
    finally:
        for worker in workers:
            worker.kill()
    return lost, f"{len(lost)} of {confirmed} confirmed MSETs lost a key" + (": " + lost[0] if lost else "")


main(case)

#!/usr/bin/env python3
"""After a power cut, the first cell of 32 doesn't return. Its servers host the coordinator, and no cell serves.

With `--control` the last cell stays down instead.
"""

from case_rig import CONTROL, connect, ok, run, until
from fleet import Fleet
from rig import within

SERVERS, KEYS = 96, [f"key:{number}" for number in range(500)]
DEAD_CELL = 31 if CONTROL else 0


def test():
    cluster = Fleet()
    cluster.start_founders(SERVERS, "--threads=1", init_options=["--seeds", cluster.peer(0), "--timeout=120"])
    gateway = cluster.start_gateway(0, "--threads=1", seeds=9)
    until("all are ready", lambda: all(map(cluster.ready, [*cluster.servers, gateway])), 120, 1)
    client = connect(cluster.port())
    ok(client, "MSET", *(word for key in KEYS for word in (key, key)))
    others = [key for key, cell in zip(KEYS, client("HUDDLE.LOCATE", *KEYS), strict=True) if cell != DEAD_CELL]
    cluster.kill(*cluster.servers, gateway)
    started = [cluster.start(n) for n in range(SERVERS) if n // 3 != DEAD_CELL]
    cluster.start_gateway(0, "--threads=1", seeds=9)

    def read():
        return until("it listens", lambda: connect(cluster.port()))("MGET", *others)

    if within(60, lambda: read() == [key.encode() for key in others]):
        return None
    seen = f"after 60 s, {sum(map(cluster.ready, started))} of {len(started)} servers are ready: {str(read())[:90]}"
    cluster.start(3 * DEAD_CELL)
    outcome = "serve" if within(30, lambda: isinstance(read(), list)) else "still fail"
    return f"{seen}; once one host is back they {outcome}"


run(test)

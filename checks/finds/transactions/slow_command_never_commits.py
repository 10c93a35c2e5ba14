#!/usr/bin/env python3
"""A script that takes 0.6 s, of the 1 s that it may, never commits while another client writes its key. No fault.

The other client sends 20 writes a second. In the control it writes another key.
With `--store` the command is a SUNIONSTORE of a set that takes as long. With `--long` it is a transaction of three
such scripts, for which a deadline has room only once. Those forms must pass too."""

import sys
import threading
import time

from case_rig import CONTROL, main
from rig import Client, Error

SECONDS, SCRIPTS = 0.6, 3 if "--long" in sys.argv else 0


def case(cluster):
    client = cluster.found(3)

    def took(command):
        began = time.time()
        assert not isinstance(client(*command), Error)
        return time.time() - began

    busy = "other" if CONTROL else "source"
    if "--store" in sys.argv:
        command, write, size = ["SUNIONSTORE", "result", "source"], lambda n: ["SADD", busy, f"new{n}"], 0
        while min(took(command), took(command)) < SECONDS:
            assert client("SADD", "source", *[f"user{i}" for i in range(size, size + 50000)]) == 50000
            size += 50000
    else:
        script = (
            "local n = redis.call('GET', KEYS[1]) for i = 1, ARGV[1] do end return redis.call('SET', KEYS[2], n or 0)"
        )
        command, write = ["EVAL", script, 2, "source", "result", 30_000_000], lambda n: ["INCR", busy]
        command[-1] = int(command[-1] * SECONDS / min(took(command) for _ in range(8)))
    alone, written = min(took(command), took(command)), []

    def keep_writing():
        own = Client(client.port)
        while True:
            written.append(own(*write(len(written))))
            time.sleep(0.05)

    threading.Thread(target=keep_writing, daemon=True).start()
    commands = [["MULTI"], *[command] * SCRIPTS, ["EXEC"]] if SCRIPTS else [command]
    failed = [reply for reply in (client.pipeline(commands)[-1] for _ in range(8)) if isinstance(reply, Error)]
    assert written
    return len(failed) > 4, f"alone it takes {alone:.2f} s; beside the writer, {len(failed)} of 8 failed {failed[:1]}"


threading.excepthook = lambda _: None
main(case)

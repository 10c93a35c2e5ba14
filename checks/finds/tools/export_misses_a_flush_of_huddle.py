#!/usr/bin/env python3
"""`export` to another Huddle exits with 0 though that was flushed meanwhile, and lacks keys.

`--control` exports to a Redis, where the flush fails it.
"""

import signal

import case_rig
from data_tools import huddle, redis, start, until

KEYS = 60_000


def case():
    source, target = huddle(6400), redis(6600) if case_rig.CONTROL else huddle(6600)
    source.many(("MSET", *(it for i in range(at, KEYS, 100) for it in (f"k{i}", "v" * 100))) for at in range(100))
    export = start("export", "--to=redis://127.0.0.1:6600", "--connections=1")
    until("some keys are there", lambda: target("DBSIZE"))
    export.send_signal(signal.SIGSTOP)
    assert target("DBSIZE") < KEYS and target("FLUSHALL") == "OK"
    export.send_signal(signal.SIGCONT)
    code, keys = export.wait(120), target("DBSIZE")
    return code == 0 and keys < KEYS, f"exit {code} with {keys} of {KEYS} keys: {export.output()}"


case_rig.run(case)

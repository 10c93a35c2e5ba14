#!/usr/bin/env python3
"""`export --only-missing` to a Huddle that has the keys already exits with 0, though that was flushed meanwhile.

It watches only keys that it writes, and has written none before the flush. `--control` leaves the option out.
"""

import signal
import time

import case_rig
from data_tools import huddle, start, tool

KEYS = 60_000
EXPORT = "export", "--to=redis://127.0.0.1:6600", "--connections=1"


def case():
    source, target = huddle(6400), huddle(6600)
    source.many(("MSET", *(it for i in range(at, KEYS, 100) for it in (f"k{i}", "v" * 100))) for at in range(100))
    assert tool(*EXPORT)[0] == 0
    began = time.monotonic()
    assert tool(*EXPORT)[0] == 0
    seconds = time.monotonic() - began
    export = start(*EXPORT, *([] if case_rig.CONTROL else ["--only-missing"]))
    time.sleep(seconds / 2)
    export.send_signal(signal.SIGSTOP)
    assert export.poll() is None and target("FLUSHALL") == "OK"
    export.send_signal(signal.SIGCONT)
    code, keys = export.wait(120), target("DBSIZE")
    return code == 0 and keys < KEYS, f"exit {code} with {keys} of {KEYS} keys: {export.output()}"


case_rig.run(case)

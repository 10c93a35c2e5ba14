#!/usr/bin/env python3
"""`export --only-missing` to another Huddle fails "as in a flush", though it has written all that was missing.

The target had one key already, with a time to live, and that is hastened to end during the export.
`--control` gives it none.
"""

import signal
import time

import case_rig
from data_tools import huddle, start, until

KEYS = 30_000


def case():
    source, target = huddle(6400), huddle(6600)
    source.many(("SET", f"k{i}", "v" * 100, "EX", 3600) for i in range(KEYS))
    source("SET", "lasting", "v")
    target("SET", "lasting", "own", *([] if case_rig.CONTROL else ["EX", 55]))
    export = start("export", "--to=redis://127.0.0.1:6600", "--connections=1", "--only-missing")
    until("most keys are there", lambda: target("DBSIZE") > KEYS * 0.8)
    export.send_signal(signal.SIGSTOP)
    target("PEXPIRE", "lasting", 1, "XX")
    time.sleep(0.1)
    export.send_signal(signal.SIGCONT)
    code = export.wait(120)
    return code, f"exit {code} with {target('DBSIZE')} of {KEYS} keys: {export.output()}"


case_rig.run(case)

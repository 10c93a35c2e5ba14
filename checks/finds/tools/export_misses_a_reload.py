#!/usr/bin/env python3
"""`export` exits with 0 though its Redis has reloaded an older file meanwhile, and lacks keys.

With `--import`, a plain `import` does the same when its source reloads. `--control` swaps databases instead.
"""

import signal
import sys

import case_rig
from data_tools import huddle, redis, start, until

KEYS = 60_000


def case():
    ours, theirs, is_import = huddle(), redis(7000, "--enable-debug-command", "yes"), "--import" in sys.argv
    source, target = (theirs, ours) if is_import else (ours, theirs)
    theirs("SAVE")
    source.many(("MSET", *(it for i in range(at, KEYS, 100) for it in (f"k{i}", "v" * 100))) for at in range(100))
    words = ("import", "--from") if is_import else ("export", "--to")
    tool = start(*words, "redis://127.0.0.1:7000", "--connections=1")
    until("some keys are there", lambda: target("DBSIZE"))
    tool.send_signal(signal.SIGSTOP)
    assert target("DBSIZE") < KEYS
    theirs(*(("SWAPDB", 0, 1) if case_rig.CONTROL else ("DEBUG", "RELOAD", "NOSAVE")))
    tool.send_signal(signal.SIGCONT)
    code, keys = tool.wait(120), target("DBSIZE")
    return code == 0 and keys < KEYS, f"exit {code} with {keys} of {KEYS} keys: {tool.output()}"


case_rig.run(case)

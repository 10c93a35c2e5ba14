#!/usr/bin/env python3
"""From Redis 6, an import adds a stall of Huddle to keys' lives, and exits with 0.

A Redis without PEXPIRETIME stands for Redis 6, unless --real is given. Redis stalls for 1.5 s, so that the import's
next question to Huddle is that for the time. Huddle's processes are paused for 4 s. The control doesn't pause them.
"""

import signal
import sys
import time

from case_rig import CONTROL, run
from data_tools import huddle, redis, start, tool, until


def check():
    cluster = huddle()
    source = redis(7000, *([] if "--real" in sys.argv else ["--rename-command", "PEXPIRETIME", "hidden"]))
    keys, at = [f"session:{n}" for n in range(60_000)], int(time.time() + 3600) * 1000
    source.many(("SET", key, "logged in", "PXAT", at) for key in keys)
    importer = start("import", "--from=redis://127.0.0.1:7000")
    until("it reads keys", lambda: b"cmdstat_type" in source("INFO", "commandstats"))
    source("CLIENT", "PAUSE", 1500)
    if not CONTROL:
        time.sleep(1)
        for process in cluster.up.servers + cluster.up.gateways:
            process.send(signal.SIGSTOP)
        time.sleep(4)
        for process in cluster.up.servers + cluster.up.gateways:
            process.send(signal.SIGCONT)
    code = importer.wait(120)
    print(code, importer.output()[:300], tool("verify", "--from=redis://127.0.0.1:7000")[1][:200])
    late = [it - at for it in cluster.many(("PEXPIRETIME", key) for key in keys) if it - at > 1000]
    if late:
        return f"{len(late)} keys outlive their expiry by up to {max(late)} ms, and the import exited with {code}"


run(check)

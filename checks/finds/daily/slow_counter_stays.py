#!/usr/bin/env python3
"""A counter that slows writes many times over is never replaced, and the status says that all is well.

Nine servers, one spare, light load. The spare alone is starved: it runs for 3 ms in every 85, as under a CPU quota.
With `--control` the fault is worse (it is stopped for 250 ms at a time), and the counter is replaced.
"""

import signal
import subprocess
import time

import busy_keys
import rig
from case_rig import CONTROL, run, status

SECONDS = 20


def case():
    fleet, client, keys = busy_keys.found()
    every = [key for own in keys for key in own]
    jobs = [[(name, key) for key in own] for name, own in zip(("INCR", "DECR", "INCR"), keys, strict=True)]
    load, start = busy_keys.Load(fleet.port(), jobs, [[("MGET", *every)]]), time.monotonic()
    time.sleep(5)
    spare, fault = fleet.servers[busy_keys.SPARE], time.monotonic()
    while (end := time.monotonic()) < fault + SECONDS:
        spare.send(signal.SIGSTOP)
        time.sleep(0.25 if CONTROL else 0.082)
        spare.send(signal.SIGCONT)
        time.sleep(0.003)
    code = subprocess.run([rig.HUDDLE, "status", f"--gateway=127.0.0.1:{fleet.port()}"], check=False).returncode
    counter = status(client).get("counter")
    load.finish()

    def mean(since, until):
        own = [it[2] for it in load.calls if it[0] == "DECR" and since <= it[1] < until]
        return 1000 * sum(own) / max(1, len(own))

    before, after = mean(start + 1, fault - 1), mean(end - 10, end - 1)
    return counter == busy_keys.SPARE and after > 3 * before, (
        f"a write to cell 1 took {before:.0f} ms before, and {after:.0f} ms in the fault's last 10 s; "
        f"the counter is {counter}, and status exits with {code}"
    )


run(case)

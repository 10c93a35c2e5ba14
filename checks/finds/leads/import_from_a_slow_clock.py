#!/usr/bin/env python3
"""An import from a Redis whose clock is behind leaves out live keys, cuts the others' lives short, and exits with 0.

Huddle's and the tool's clocks are right. Redis's is ten minutes behind; in the control it is right too.
Further forms: `--follow`, and `--export`, which goes to a Redis whose clock is ten minutes ahead.
"""

import signal
import subprocess
import sys
import time

from case_rig import CONTROL, ended, existing, main, ok, redis, set_all, start_tool, tool

EXPORT = "--export" in sys.argv
SHIFT = r"""
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>
int gettimeofday(struct timeval *time, void *zone) {
    int result = syscall(SYS_gettimeofday, time, zone);
    time->tv_sec += SECONDS;
    return result;
}
"""


def case(cluster):
    client, library = cluster.found(3), f"{cluster.folder}/shift.so"
    seconds = 0 if CONTROL else 600 if EXPORT else -600
    subprocess.run(
        ["cc", "-shared", "-fPIC", f"-DSECONDS={seconds}", "-o", library, "-xc", "-"], input=SHIFT.encode(), check=True
    )
    other = redis(cluster, environment={"LD_PRELOAD": library})
    assert abs(int(other("TIME")[0]) - time.time() - seconds) < 5
    source, target = (client, other) if EXPORT else (other, client)
    keys = [f"session:{n}" for n in range(1000)]
    set_all(source, keys, "logged in", "EX", 300)
    ok(source, "SET", "lock", "held", "EX", 900)
    if "--follow" in sys.argv:
        follower = start_tool(client, "import", "--from=redis://127.0.0.1:7000", "--follow", "--json")
        time.sleep(4)
        follower.send_signal(signal.SIGINT)
        code, output = ended(follower)
    else:
        code, output = tool(client, *(("export", "--to") if EXPORT else ("import", "--from")), "redis://127.0.0.1:7000")
    assert existing(source, keys) == len(keys)
    copied = existing(target, keys)
    return code == 0 and copied < len(keys), (
        f"exit code {code} ({output[:200]}); the target has {copied} of {len(keys)} live keys; "
        f"a lock with {source('TTL', 'lock')} s left has {target('TTL', 'lock')} s"
    )


main(case)

#!/usr/bin/env python3
"""After the manual's three steps for replacing certificates, a gateway that has only the old ones still reads
and writes, over the connections that it had. The control restarts that gateway after the steps.
"""

import shutil
import signal
import time

from case_rig import CONTROL, main, ok
from rig import Error


def case(cluster):
    old, new, live = (f"{cluster.folder}/{name}" for name in ("old", "new", "live"))
    for folder in old, new:
        cluster.tool("certs", "--dir", folder).check_returncode()
    shutil.copytree(old, live)
    cluster.options = ["--founders", 3, "--certs", live]
    cluster.start(0, 1, 2)
    cluster.tool("init", "--certs", live, "--seeds", cluster.seeds(range(3))).check_returncode()
    kept, dropped = (cluster.gateway(range(3), "--certs", folder) for folder in (live, old))
    kept.wait_for_cells(1)
    ok(dropped, "SET", "a", 0)

    def reload():
        for name in 0, 1, 2, "gateway-1":
            cluster.processes[name].send_signal(signal.SIGHUP)
        time.sleep(1.5)

    with open(f"{live}/ca.pem", "a") as both, open(f"{new}/ca.pem") as added:
        both.write(added.read())
    reload()
    for name in "member.pem", "member.key":
        shutil.copy(f"{new}/{name}", live)
    reload()
    shutil.copy(f"{new}/ca.pem", live)
    reload()
    if CONTROL:
        cluster.stop("gateway-2")
        dropped = cluster.gateway(range(3), "--certs", old)
    time.sleep(30)
    ok(kept, "SET", "token", "new")
    replies = [dropped("GET", "token"), dropped("SET", "a", 1)]
    return (
        not all(isinstance(it, Error) for it in replies),
        f"30 s after the old authority was removed, its holder's GET and SET got {[it[:11] for it in replies]}",
    )


main(case)

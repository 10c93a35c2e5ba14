#!/usr/bin/env python3
"""The manual's three steps for replacing certificates fail requests and close subscribers, with no fault.

Every process takes each step. The control leaves out the last, which removes the old authority.
"""

import collections
import shutil
import signal
import threading
import time

from case_rig import CONTROL, main, ok
from rig import Client, Error


def case(cluster):
    new, live = (f"{cluster.folder}/{name}" for name in ("new", "live"))
    for folder in live, new:
        cluster.tool("certs", "--dir", folder).check_returncode()
    cluster.options = ["--founders", 6, "--certs", live]
    cluster.start(*range(6))
    cluster.tool("init", "--certs", live, "--seeds", cluster.seeds(range(3))).check_returncode()
    client = cluster.gateway(range(3), "--certs", live)
    client.wait_for_cells(2)
    ok(client, "SET", "a", 0)
    subscriber = Client(client.port)
    subscriber("SUBSCRIBE", "quiet")
    errors, confirmed, slowest, done = collections.Counter(), collections.Counter(), [0.0], threading.Event()

    def repeat(*words):
        own = Client(client.port)
        while not done.is_set():
            began, reply = time.monotonic(), own(*words)
            slowest[0] = max(slowest[0], time.monotonic() - began)
            if isinstance(reply, Error):
                errors[f"{words[0]}: {reply[:60]}"] += 1
            else:
                confirmed[words] += 1

    keys = [f"k{i}" for i in range(8)]
    loads = [("INCR", "n1"), ("INCR", "n2"), ("MGET", *keys), ("MSET", *keys), ("PUBLISH", "news", 1), ("DBSIZE",)]
    threads = [threading.Thread(target=repeat, args=it) for it in loads]
    for thread in threads:
        thread.start()

    def reload():
        for process in cluster.processes.values():
            process.send_signal(signal.SIGHUP)
        time.sleep(2)

    with open(f"{live}/ca.pem", "a") as both, open(f"{new}/ca.pem") as added:
        both.write(added.read())
    reload()
    for name in "member.pem", "member.key":
        shutil.copy(f"{new}/{name}", live)
    reload()
    if not CONTROL:
        shutil.copy(f"{new}/ca.pem", live)
    reload()
    time.sleep(4)
    done.set()
    for thread in threads:
        thread.join()
    try:
        is_closed = not subscriber("PING")
    except (OSError, EOFError):
        is_closed = True
    counts = [(int(client("GET", key)), confirmed["INCR", key]) for key in ("n1", "n2")]
    return (
        errors or is_closed,
        f"errors: {dict(errors)}; subscriber closed: {is_closed}; "
        f"slowest {slowest[0]:.2f} s; counted, confirmed: {counts}",
    )


main(case)

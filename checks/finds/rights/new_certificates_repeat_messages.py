#!/usr/bin/env python3
"""Once certificates have been replaced, UNSUBSCRIBE never takes effect, and messages arrive many times (E9, O18).

After the manual's three steps, with no fault, a connection that stays on one channel joins and leaves `news` four
times, and joins it again. One PUBLISH, which gets 1, then reaches it five times. After it has left for good, it still
gets what another subscriber of its gateway gets. That lasts until the gateway loses its link to the hub.
With --control, no process gets SIGHUP.
"""

import shutil
import signal
import time

from case_rig import CONTROL, main
from rig import Client


def case(cluster):
    new, live = (f"{cluster.folder}/{name}" for name in ("new", "live"))
    for folder in live, new:
        cluster.tool("certs", "--dir", folder).check_returncode()
    cluster.options = ["--founders", 3, "--certs", live]
    cluster.start(*range(3))
    cluster.tool("init", "--certs", live, "--seeds", cluster.seeds(range(3))).check_returncode()
    client = cluster.gateway(range(3), "--certs", live)
    client.wait_for_cells(1)
    assert client("PUBLISH", "news", "the gateway links to the hub") == 0

    def reload():
        for process in [] if CONTROL else cluster.processes.values():
            process.send_signal(signal.SIGHUP)
        time.sleep(3)

    with open(f"{live}/ca.pem", "a") as both, open(f"{new}/ca.pem") as added:
        both.write(added.read())
    reload()
    for name in "member.pem", "member.key":
        shutil.copy(f"{new}/{name}", live)
    reload()
    shutil.copy(f"{new}/ca.pem", live)
    reload()

    subscriber, other = Client(client.port), Client(client.port)

    def copies_of_one_message():
        assert client.pipeline([("PUBLISH", "news", "tea"), ("PUBLISH", "marks", "end")]) == [1, 1]
        return len(list(iter(lambda: subscriber.read()[2], b"end")))

    subscriber("SUBSCRIBE", "marks")
    for verb in ["SUBSCRIBE", "UNSUBSCRIBE"] * 4 + ["SUBSCRIBE"]:
        assert subscriber(verb, "news")[0] == verb.lower().encode()
    copies = copies_of_one_message()
    subscriber("UNSUBSCRIBE", "news")
    other("SUBSCRIBE", "news")
    later = copies_of_one_message()
    return (copies, later) != (1, 0), f"one message came {copies} times, and one after UNSUBSCRIBE {later} times"


main(case)

#!/usr/bin/env python3
"""A subscriber misses a confirmed message, and is never closed: a deposed leader still takes PUBLISH.

The coordinator's leader is paused for about a second. A client of a second gateway subscribes at the new leader.
Only then is message 1 published through the first gateway, and the old leader wakes. The control pauses nobody.
"""

import signal
import time

from case_rig import CONTROL, coordinators_leader, main
from rig import Error, within


def case(cluster):
    first = cluster.found(3)
    for attempt in range(1, 11):
        listener = cluster.gateway(range(3))
        listener.wait_for_cells(1)
        assert within(10, lambda: first("PUBLISH", "other", "x") == 0)
        leader, channel = cluster.processes[coordinators_leader(cluster)], f"news{attempt}"
        if not CONTROL:
            leader.send_signal(signal.SIGSTOP)
        is_subscribed = not isinstance(listener("SUBSCRIBE", channel), Error)
        first.send_all([("PUBLISH", channel, 1)])
        time.sleep(0.1)
        leader.send_signal(signal.SIGCONT)
        reply = first.read()
        time.sleep(5)  # ample time to close the subscriber
        first("PUBLISH", channel, 2)
        listener.socket.settimeout(5)
        try:
            heard = listener.read()[2] if is_subscribed else "refused"
        except ConnectionError:
            heard = "closed"
        print(f"try {attempt}: PUBLISH got {reply!r}, and the subscriber first heard {heard!r}")
        if heard == b"2" and not isinstance(reply, Error):
            return (
                True,
                f"in try {attempt} a subscriber missed a message whose PUBLISH got {reply}, "
                "and 5 s later was still open and got the next",
            )
        cluster.stop(f"gateway-{cluster.gateways}")
    return False, "no open subscriber missed a confirmed message in 10 tries"


main(case)

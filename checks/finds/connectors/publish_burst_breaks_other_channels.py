#!/usr/bin/env python3
"""With no fault, a burst of large messages gets UNKNOWN, and closes the subscribers of other channels (G18, X8).

200 clients each publish messages of 1 MB, one at a time, waiting for each reply. The channel has a subscriber on each
of two gateways. The hub slows nobody, and drops a gateway's link once 64 MiB wait for it. That closes all of the
gateway's subscribers, and leaves all of its messages unknown. With --control, 4 clients publish as many messages.
"""

import collections
import contextlib
import threading

from case_rig import CONTROL, main
from rig import Client, Error

CLIENTS = 4 if CONTROL else 200


def case(cluster):
    ports = [cluster.found(3).port, cluster.gateway(range(3)).port]
    errors, message, quiet = collections.Counter(), b"x" * 1_000_000, [Client(port) for port in ports]

    def listen(port):
        with contextlib.suppress(ConnectionRefusedError):
            while subscriber := Client(port):
                with contextlib.suppress(OSError), subscriber:
                    subscriber.send_all([("SUBSCRIBE", "large")])
                    while subscriber.socket.recv(1 << 22):
                        pass

    def publish(client):
        for _ in range(2000 // CLIENTS):
            if isinstance(reply := client("PUBLISH", "large", message), Error):
                errors[reply.split()[0]] += 1

    for it in quiet:
        it("SUBSCRIBE", "quiet")
        threading.Thread(target=listen, args=(it.port,), daemon=True).start()
    publishers = [threading.Thread(target=publish, args=(Client(ports[i % 2]),)) for i in range(CLIENTS)]
    for it in publishers:
        it.start()
    for it in publishers:
        it.join()
    closed = len(quiet)
    for it in quiet:
        with contextlib.suppress(OSError):
            closed -= bool(it("PING"))
    return bool(errors["UNKNOWN"] or closed), f"errors {dict(errors)}; {closed} subscribers of a quiet channel closed"


main(case)

#!/usr/bin/env python3
"""Sixty clients each read 24 MiB, and wait for the reply. None may be refused before half of the deadline.

--control has four clients.
"""

import threading
import time

from case_rig import CONTROL, main, ok
from rig import Client


def case(cluster):
    client = cluster.found(9, "--threads", 1)
    keys, calls = [f"b{i}" for i in range(24)], []
    for key in keys:
        ok(client, "SET", key, b"y" * (1 << 20))
    end = time.monotonic() + 15

    def read():
        reader = Client(client.port)
        while (start := time.monotonic()) < end:
            reply = reader("MGET", *keys)
            calls.append((round(time.monotonic() - start, 2), isinstance(reply, str) and reply[-30:]))
            del reply

    threads = [threading.Thread(target=read) for _ in range(4 if CONTROL else 60)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    failed = sorted(call for call in calls if call[1])
    early = [call for call in failed if call[0] < 1.4]
    return early, f"of {len(calls)} reads {len(failed)} failed, {len(early)} of them within 1.4 s: {early[:3]}"


main(case)

#!/usr/bin/env python3
"""With no fault, consecutive pipelined reads see half of an MSET if their connection was busy when they came (X4, X3,
N7).

A writer keeps giving four keys one value, by MSET. A reader sends `MGET a b` and `MGET c d` in one packet, while an
unrelated GET of its connection is still under way, as on any connection that callers share. A second form has an
unrelated MGET between `GET a` and `GET d`. `--control` waits for the first GET's reply before it sends the packet.
"""

import threading
import time

from bundle_cluster import Cluster, keys_by_cell
from case_rig import CONTROL, run
from harness.client import Error


def test():
    cluster = Cluster(12)
    reader, writer = cluster.client(), cluster.client()
    keys = a, b, c, d = [names[0] for names in keys_by_cell(reader, "k").values()]
    assert writer("MSET", *(word for key in keys for word in (key, 0))) == "OK"
    end = time.time() + 20

    def write():
        number = 0
        while time.time() < end:
            number += 1
            writer("MSET", *(word for key in keys for word in (key, number)))

    thread = threading.Thread(target=write)
    thread.start()
    forms = {
        "MGET, MGET": ([("MGET", a, b), ("MGET", c, d)], lambda got: got[0] + got[1]),
        "GET, other MGET, GET": ([("GET", a), ("MGET", "x", "y"), ("GET", d)], lambda got: [got[0], got[2]]),
    }
    tries, torn = dict.fromkeys(forms, 0), {name: [] for name in forms}
    while time.time() < end:
        for name, (commands, values_of) in forms.items():
            reader.send_all([("GET", "unrelated")])
            if CONTROL:
                reader.read()
            time.sleep(0.0001)
            reader.send_all(commands)
            if not CONTROL:
                reader.read()
            replies = [reader.read() for _ in commands]
            if not any(isinstance(it, Error) for it in replies):
                tries[name] += 1
                if len(set(values := values_of(replies))) > 1:
                    torn[name].append([int(it) for it in values])
    thread.join()
    assert min(tries.values()) > 100, tries
    backwards = sum(it != sorted(it) for found in torn.values() for it in found)
    seen = [
        f"{name}: {len(found)} of {tries[name]} torn" + (f", such as {found[0]}" if found else "")
        for name, found in torn.items()
    ]
    return any(torn.values()), "; ".join(seen) + f"; {backwards} went backwards"


run(test)

#!/usr/bin/env python3
"""A snapshot shows that keys have expired, and lacks a transaction that ran while they were alive. No fault.

One transaction gives `hold` and `offer`, in two cells, one time to live. As that ends, a buyer sends MULTI, EXISTS
hold, SET paid 1, EXEC. Others keep sending MULTI, GET offer, GET paid, EXEC. If the buyer found the hold, its
transaction came before the expiry, so no snapshot may lack both the offer and the payment. In the control the
snapshots read `hold` in place of its twin. With `--redis` (a second control) Redis takes the test.
"""

import multiprocessing
import random
import subprocess
import sys
import time

from case_rig import CONTROL, main
from rig import Client


def audit(port, pipe):
    client = Client(port)
    while True:
        twin, paid = pipe.recv()
        while True:
            seen = client.pipeline([["MULTI"], ["GET", twin], ["GET", paid], ["EXEC"]])[-1]
            if isinstance(seen, list) and seen[0] is None:
                break
        pipe.send(seen[1] is None)


def case(cluster):
    if "--redis" in sys.argv:
        words = ["redis-server", "--port", "20051", "--save", "", "--dir", cluster.folder]
        cluster.processes["redis"] = subprocess.Popen(words, stdout=subprocess.DEVNULL)
        time.sleep(1)
        client, hold, offer, paid = Client(20051), "hold", "offer", "paid"
    else:
        client = cluster.found(6)
        (offer,), (hold, paid) = client.keys_of(0, 1, 2), client.keys_of(1, 2, 2)
        cluster.tool("admin", "pause", "--gateway", f"127.0.0.1:{client.port}").check_returncode()
    pipes = [multiprocessing.Pipe() for _ in range(2)]
    for _, theirs in pipes:
        multiprocessing.Process(target=audit, args=(client.port, theirs), daemon=True).start()
    in_time, missed, end = 0, 0, time.time() + 25
    lead_seconds = 0.002
    while time.time() < end and missed < 10:
        life_millis = 36 + int(lead_seconds * 2000)
        twins = [["SET", hold, 1, "PX", life_millis], ["SET", offer, 1, "PX", life_millis]]
        assert isinstance(client.pipeline([["MULTI"], *twins, ["DEL", paid], ["EXEC"]])[-1], list)
        expiry, other = client.pipeline([["PEXPIRETIME", hold], ["PEXPIRETIME", offer]])
        if expiry < 0 or other != expiry:
            continue
        client.pipeline([["MULTI"], ["EXISTS", hold], ["SET", paid, 1]])
        for ours, _ in pipes:
            ours.send((hold if CONTROL else offer, paid))
        time.sleep(max(0, (expiry + 1) / 1000 - time.time() - random.random() * lead_seconds))
        bought = client("EXEC") == [1, "OK"]
        lacked_both = any([ours.recv() for ours, _ in pipes])
        # Payments stay as near to the expiry as they can, however long a commit takes.
        lead_seconds = min(max(lead_seconds * (0.8 if bought else 1.1), 0.002), 0.2)
        in_time += bought
        missed += bought and lacked_both
    assert in_time >= 10
    return (
        missed,
        f"{in_time} transactions found the hold alive, "
        f"and {missed} were missing from a snapshot in which it or its twin had expired",
    )


main(case)

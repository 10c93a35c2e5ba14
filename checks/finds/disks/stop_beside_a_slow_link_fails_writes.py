#!/usr/bin/env python3
"""A leader that gets SIGTERM beside a slow follower fails large writes, though none failed until then.

30 clients each write 200 KB, wait for the reply, and pause for 0.5 s. One follower's peer port takes 4 MB/s. The
control sends no SIGTERM.
"""

import collections
import contextlib
import os
import random
import signal
import subprocess
import threading
import time

from case_rig import CONTROL, connect, main
from rig import roles


def write(port, counts):
    client, value = connect(port), os.urandom(200_000)
    with contextlib.suppress(OSError):
        while True:
            outcome = str(client("SET", f"large{random.randrange(300)}", value)).split()[0]
            counts[outcome] += 1
            time.sleep(0.5)


def case(cluster):
    client, counts = cluster.found(3), collections.Counter()
    leader, slow, _ = roles(client, 0)
    for _ in range(30):
        threading.Thread(target=write, args=(client.port, counts), daemon=True).start()
    time.sleep(2)
    port = cluster.seeds([slow]).split(":")[1]
    for command in (
        "ip link set lo mtu 9000",
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:4 htb rate 32mbit quantum 9000",
        f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:4",
    ):
        subprocess.run(command.split(), check=True)
    time.sleep(10)
    before = counts.copy()
    if not CONTROL:
        cluster.stop(leader, how=signal.SIGTERM)
    time.sleep(6)
    after = counts - before
    return set(after) != {"OK"}, f"writes got {dict(before)} before the stop, and then {dict(after)}"


main(case)

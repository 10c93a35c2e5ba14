#!/usr/bin/env python3
"""A hot item that two hot groups share is moved back and forth, if their readers come in bursts of 0.3 s.

With `--control` both groups are read all the time.
"""

import signal
import time
from itertools import pairwise

from case_rig import CONTROL, run
from hot_keys import Cluster


def test():
    cluster, names = Cluster(), [f"{{{it}}}" for it in "abcdefghijkl"]
    client = cluster.client
    tags = list(dict(zip(client("HUDDLE.LOCATE", *names), names, strict=True)).values())[:2]
    groups, shared = [[f"{tag}{n}" for n in range(6)] for tag in tags], f"{tags[0]}shared"
    client("HUDDLE.ADMIN", "PAUSE")
    writer = cluster.crowd(1, "SET", shared, 1)
    for group in groups:
        cluster.crowd(1, "MSET", *(word for key in group for word in (key, 1)))
    # Only a full server turns over three keys hot at once.
    for keys in *(group[at : at + 3] for group in groups for at in (0, 3)), [shared]:
        client("SETRANGE", f"{keys[0]}:bits", 1 << 22, "x")
        keeper = cluster.crowd(8, "MGET", *keys)
        helpers = (
            cluster.crowd(1, "BITPOS", f"{keys[0]}:bits", 1, gateway=1),
            cluster.crowd(30, "MGET", *keys, gateway=1),
        )
        time.sleep(3)
        [it.kill() for it in helpers]
    readers, owners = [cluster.crowd(25, "MGET", *group, shared) for group in groups], []
    writer.kill(), keeper.kill(), client("HUDDLE.ADMIN", "RESUME")
    for turn in range(40):
        if not CONTROL:
            readers[turn % 2].send_signal(signal.SIGSTOP), readers[1 - turn % 2].send_signal(signal.SIGCONT)
        time.sleep(0.3)
        owners += client("HUDDLE.LOCATE", shared)
    moves = sum(a != b for a, b in pairwise(owners))
    return moves > 3, f"it moved {moves} times in 12 s, beside {cluster.looks()} looks: {owners}"


run(test)

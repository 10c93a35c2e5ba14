#!/usr/bin/env python3
"""`backup --run` is given two gateways, and one of them is paused for 17 s. The backup fails with `LAPSED`.

The other gateway serves every key throughout. Each gateway is tried in turn. `--control` kills it instead.
"""

import signal
import time

import case_rig
import rig


def case(cluster):
    cluster.found(3).fill(range(1000), "v")
    for victim in 0, 1:
        pair = [cluster.gateway(range(3)) for _ in range(2)]
        pair[1].wait_for_cells(1)
        shard = f"{rig.HUDDLE} backup --gateway {pair[1 - victim].address} --shard 1/1 --to {cluster.folder}"
        both = ",".join(it.address for it in pair)
        backup = case_rig.spawn(rig.HUDDLE, "backup", "--gateway", both, "--run", f"echo; sleep 18; {shard}")
        backup.stdout.readline()
        time.sleep(1)
        process = cluster.processes[f"gateway-{cluster.gateways - 1 + victim}"]
        process.send_signal(signal.SIGKILL if case_rig.CONTROL else signal.SIGSTOP)
        code, output = case_rig.ended(backup)
        if code:
            return output
    return None


case_rig.main(case)

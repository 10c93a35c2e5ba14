#!/usr/bin/env python3
"""A gateway that reaches no server passes `/ready`, the chart's readiness probe, unless the cluster has a named user.

The firewall cuts one of two gateways off for 30 s. Kubernetes would have dropped it from the Service after three failed
probes. The control adds a user first, and `/ready` then fails as the manual says.
"""

import subprocess
import time

import case_rig
from fleet import Fleet


def check():
    fleet = Fleet()
    fleet.start_founders(3, init_options=("--seeds", fleet.seeds(3)))
    gateways = [fleet.start_gateway(number) for number in range(2)]
    case_rig.until("both are ready", lambda: all(map(fleet.ready, gateways)))
    sound, cut = (case_rig.connect(fleet.port(number)) for number in range(2))
    case_rig.ok(sound, "SET", "tea", "green")
    if case_rig.CONTROL:
        case_rig.ok(sound, "ACL", "SETUSER", "shop", "on", ">secret", "+@all", "~*")
        time.sleep(2)
    assert cut("GET", "tea") == b"green"
    rule = f"meta skgid {gateways[1].group} tcp dport {fleet.data_port(0)}-{fleet.data_port(2) + 1} drop"
    rules = f"table inet cut {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    began, reads = time.time(), []
    while time.time() < began + 30:
        reads.append(cut("GET", f"key{len(reads)}"))
        time.sleep(1)
    assert all(str(it).startswith("UNAVAILABLE") for it in reads), reads
    assert sound("GET", "tea") == b"green" and fleet.ready(gateways[0])
    is_ready = fleet.ready(gateways[1])
    return is_ready, f"after 30 s in which all {len(reads)} reads failed, /ready {'passes' if is_ready else 'fails'}"


case_rig.run(check)

#!/usr/bin/env python3
"""One cell's servers run with certificates of another authority. `huddle recover` offers to give their data up.

With `--control` they have the right ones.
"""

import time

import case_rig


def case(cluster):
    right, wrong = (f"{cluster.folder}/{name}" for name in ("right", "wrong"))
    for folder in right, wrong:
        cluster.tool("certs", "--dir", folder).check_returncode()
    cluster.options = ["--founders", 9]
    cluster.start(*range(9), extra=["--certs", right])
    cluster.tool("init", "--certs", right, "--seeds", cluster.seeds(range(3)), timeout=60).check_returncode()
    client = cluster.gateway(range(3), "--certs", right)
    client.wait_for_cells(3)
    servers = client.status()["cells"][2]["servers"]
    cluster.stop(*servers)
    cluster.start(*servers, extra=["--certs", right if case_rig.CONTROL else wrong])
    for server in servers:
        case_rig.until("it listens", lambda server=server: case_rig.connect(cluster.seeds([server]).split(":")[1]))
    time.sleep(4)
    done = cluster.tool("recover", "--certs", right, "--seeds", cluster.seeds(range(3)), timeout=90)
    said = done.stdout + done.stderr
    assert "LOST" in said or ("WHOLE" if case_rig.CONTROL else "refuses the call") in said, said
    return "LOST" in said, f"it exits with {done.returncode}: {said[-300:]!r}"


case_rig.main(case)

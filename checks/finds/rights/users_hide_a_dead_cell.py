#!/usr/bin/env python3
"""Once a cluster of one cell has any user, two dead servers take away the status, INFO and /metrics.

The clients are `default`, and there is no password. In the control there is no user.
"""

import time
import urllib.error
import urllib.request

from case_rig import CONTROL, main, ok, tool


def case(cluster):
    cluster.found(3)
    client = cluster.gateway(range(3), "--http", "127.0.0.1:21000")
    if not CONTROL:
        ok(client, "ACL", "SETUSER", "prometheus", "on", ">secret", "+info")
    ok(client, "MSET", "cart:1", 1, "cart:2", 2)
    cluster.stop(1, 2)
    time.sleep(8)
    try:
        metrics = (
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:21000/metrics").status
        )
    except urllib.error.HTTPError as error:
        metrics = error.code
    code, status = tool(client, "status")
    return (
        code != 4 or metrics != 200,
        f"/metrics gave {metrics}; INFO {client('INFO')[:11]!r}; the status exited with {code}: {status[:200]}",
    )


main(case)

#!/usr/bin/env python3
"""After `ACL SETUSER default off`, HTTP still gives the clients' password the metrics, the status and names of keys.

With `--no-password` the gateway has only an operator's password: clients then need a user, and HTTP needs nothing.
The control turns a named user off, and offers that one's token.
"""

import http.client
import random
import sys
import time

from case_rig import CONTROL, main, ok, secret
from rig import Client, Error

HAS_PASSWORD = "--no-password" not in sys.argv or CONTROL


def get(path, token):
    connection = http.client.HTTPConnection("127.0.0.1", 8080, timeout=10)
    connection.request("GET", path, headers={"Authorization": f"Bearer {token}"} if HAS_PASSWORD else {})
    response = connection.getresponse()
    return response.status, response.read()


def case(cluster):
    cluster.found(6)
    options = ["--http", "127.0.0.1:8080", "--operator-password-file", secret(cluster, "operator", "for-operators")]
    options += ["--password-file", secret(cluster, "client", "for-clients")] * HAS_PASSWORD
    operator = cluster.gateway(range(3), *options)
    ok(operator, "AUTH", "for-operators")
    ok(operator, "ACL", "SETUSER", "prometheus", "on", ">secret", "+info")
    user, password, token = (
        ("prometheus", "secret", "prometheus:secret") if CONTROL else ("default", *["for-clients"] * 2)
    )
    assert get("/metrics", token)[0] == 200
    ok(operator, "ACL", "SETUSER", user, "off", "-@all", "resetkeys")
    keys = [f"item:{n}" for n in range(2000)]
    operator.fill([*keys, "token:made-afterwards"], "x")
    end = time.time() + 6
    while time.time() < end:
        operator("MGET", "token:made-afterwards", *random.sample(keys, 20))
    login = Client(operator.port)("AUTH", user, password)
    assert isinstance(login, Error)
    (metrics, _), (dashboard, body) = get("/metrics", token), get("/dashboard.json", token)
    return 200 in (metrics, dashboard), (
        f"6 s after {user} was turned off, AUTH gave {login.split()[0]}, "
        f"/metrics {metrics} and /dashboard.json {dashboard}, "
        f"which {'names' if b'token:made-afterwards' in body else 'does not name'} a key that was written since"
    )


main(case)

#!/usr/bin/env python3
"""A script whose only key is in a sound cell always fails beside a dead cell, for a key on a branch that it doesn't
take (P29, G16).

The script is `return GET(override) or GET(fallback)`, with undeclared keys. `override` exists, in a sound cell, so
`fallback` is never read. With --control, the same call declares `override`.
"""

import time

import rig
from case_rig import CONTROL, main, ok

SCRIPT = "return redis.call('GET', ARGV[1]) or redis.call('GET', ARGV[2])"


def case(cluster):
    client = cluster.found(9)
    override, fallback = client.keys_of(1, 1, 3) + client.keys_of(2, 1, 3)
    ok(client, "SET", override, "v")
    cluster.stop(*rig.roles(client, 2)[:2])
    time.sleep(4)
    replies = [client("EVAL", SCRIPT, *([1, override] if CONTROL else [0]), override, fallback) for _ in range(3)]
    assert client("GET", override) == b"v"
    return replies != [b"v"] * 3, f"GET {override} works; the script gave {replies}"


main(case)

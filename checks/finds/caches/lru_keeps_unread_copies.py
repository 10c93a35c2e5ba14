#!/usr/bin/env python3
"""LRU keeps products that have copies but that nobody reads any more, and evicts sessions that are read all the time.

A few pages go on being read through their bundles, and must stay too. The control makes no bundles.
"""

import time

from case_rig import CONTROL, connect, existing, huddle_up, metrics, ok, run, set_all, until

VALUE = "x" * 1000
PAGES = [[f"product:{page}:{n}" for n in range(50)] for page in range(30)]
READ_PAGES, UNREAD_PAGES = PAGES[:6], PAGES[6:]
SESSIONS = [f"session:{n}" for n in range(300)]
# Of 1,800 keys, about 500 must go. 1,200 are unread.
MAXMEMORY, KEYS_LEFT_MAX = 1_340_000, 1400


def check():
    up = huddle_up(24, "--threads", 1, "--gateway-arg=--threads=1", *["--placement", "hash"] * CONTROL)
    until("the cluster serves", lambda: connect(6400)("DEL", *range(40)) == 0)
    client = connect(6400)
    ok(client, "CONFIG", "SET", "cache-databases", 0, "maxmemory-policy", "allkeys-lru")
    for page in PAGES:
        ok(client, "MSET", *(word for key in page for word in (key, VALUE)))

    def are_bundled():
        [client("MGET", *page) for page in PAGES * 5]
        return CONTROL or sum(metrics(it).get("server_bundle_copies", 0) for it in up.servers) >= 1100

    def keys_after_reads():
        [client("GET", key) for key in SESSIONS]
        [client("MGET", *page) for page in READ_PAGES]
        return client("DBSIZE")

    until("most products are in bundles", are_bundled, 120)
    time.sleep(2)  # so that the last reads of the products are reported before the sessions are written
    set_all(client, SESSIONS, VALUE)
    end = time.monotonic() + 4
    until("the products have long been unread", lambda: keys_after_reads() and time.monotonic() > end, gap=0.3)
    ok(client, "CONFIG", "SET", "maxmemory", MAXMEMORY)
    until("keys are evicted", lambda: isinstance(keys := keys_after_reads(), int) and keys <= KEYS_LEFT_MAX, gap=0.3)
    groups = SESSIONS, sum(READ_PAGES, []), sum(UNREAD_PAGES, [])
    sessions, read, unread = (len(keys) - existing(client, keys) for keys in groups)
    seen = f"it evicted {sessions} of 300 sessions, {read} of 300 read products and {unread} of 1,200 unread ones"
    return max(sessions, read) > 30, seen


run(check)

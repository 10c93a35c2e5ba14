#!/usr/bin/env python3
"""Reads alone fill one cell of a cluster that is 61% full, and writes that take it to 73% then get FULL.

With `--ordered`, `HUDDLE.MOVE` fills the cell, so that room must be given back. The control moves nothing.
"""

import random
import sys
import time

from case_rig import CONTROL, connect, existing, huddle_up, ok, run, status, until

CAPACITY = 4_000_000
KEYS = [f"entity:{n}" for n in range(1600)]


def fullest(client):
    return max(it["bytes"] for it in status(client)["servers"]) / CAPACITY


def gather_by_reads(client):
    chance = random.Random(7)
    orders = [chance.sample(KEYS[:800], 800) for _ in range(3)]
    pages = [order[at : at + 100] for order in orders for at in range(0, 800, 100)]

    def read(count):
        for page in chance.choices(pages, k=count):
            client.pipeline([("HGET", key, "id") for key in page])
        return CONTROL or status(client)["moves"] >= 50

    read(3000)
    until("something is gathered", lambda: read(50))


def gather_by_orders(client):
    strangers = [key for key, cell in zip(KEYS, client("HUDDLE.LOCATE", *KEYS), strict=True) if cell != 2]
    guests = strangers[: 630 - (len(KEYS) - len(strangers))]
    replies = []

    def have_moved():
        replies.append(client("HUDDLE.MOVE", 2, *guests))
        return sum(it for it in replies if isinstance(it, int)) >= len(guests)

    until("the guests have moved", have_moved)


def check():
    placement = "hash" if CONTROL else "adaptive"
    huddle_up(12, "--capacity", CAPACITY, "--placement", placement, "--threads", 1, "--gateway-arg=--threads=1")
    until("the cluster serves", lambda: connect(6400)("DEL", *range(40)) == 0)
    client = connect(6400)
    ok(client, "HUDDLE.ADMIN", "BUDGET", 100_000)
    time.sleep(3)  # until every cell has heard of the others' room (bug 507)
    for key in KEYS:
        until("it is stored", lambda key=key: client("HSET", key, "id", key, "first", "x" * 6000) in (0, 2))
    (gather_by_orders if "--ordered" in sys.argv and not CONTROL else gather_by_reads)(client)
    before, unwritten, refused = fullest(client), list(KEYS), []

    def are_written():
        replies = client.pipeline([("HSET", key, "second", "y" * 1200) for key in unwritten])
        refused.extend(it for it in replies if str(it).startswith("FULL"))
        unwritten[:] = (key for key, it in zip(unwritten, replies, strict=True) if it not in (0, 1))
        return refused or not unwritten

    until("all are written", are_written)
    until("no key is missing", lambda: existing(client, KEYS) == len(KEYS))
    return refused, f"the fullest cell held {before:.0%}, and {len(refused)} of 1,600 writes then got FULL"


run(check)

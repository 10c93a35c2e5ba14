#!/usr/bin/env python3
"""A rolling restart fails no request, raises the mean fan-out by at most 0.5, and leaves each lead where it was.

Each product is on three pages, so only bundles can gather them. The 24 servers restart a zone at a time, or with
`--singly` one at a time, under 400 queries and 40 writes a second. `--timed` also requires that the queries' p99 at
most doubles.
"""

import random
import statistics
import sys
import threading
import time

from case_rig import ok, run, status, until
from zoned_cluster import Cluster

PRODUCTS = [f"product:{number}" for number in range(6000)]
SERVERS, PAGE_ITEMS, QUERY_RATE, WRITE_RATE = 24, 100, 400, 40
USUAL_SECONDS, SETTLING_SECONDS = 15, 12
FANOUT_RISE_MAX, P99_RISE_MAX = 0.5, 2


class Load:
    """Each product's value is a count that only the one writer raises."""

    def __init__(self, cluster):
        self.confirmed, self.queries, self.writes, self.wrong = dict.fromkeys(PRODUCTS, 0), [], [], []
        chance = random.Random()
        orders = [chance.sample(PRODUCTS, len(PRODUCTS)) for _ in range(3)]
        self.pages = [it[start : start + PAGE_ITEMS] for it in orders for start in range(0, len(it), PAGE_ITEMS)]
        for step, rate in (self.query, QUERY_RATE), (self.write, WRITE_RATE):
            threading.Thread(target=self.repeat, args=(step, rate, cluster.client()), daemon=True).start()

    def repeat(self, step, rate, client):
        while True:
            began = time.monotonic()
            try:
                step(client, began)
            except Exception as error:
                self.wrong.append(repr(error))
            time.sleep(max(0, began + 1 / rate - time.monotonic()))

    def query(self, client, began):
        page = random.choice(self.pages)
        least = [self.confirmed[key] for key in page]
        values = client("MGET", *page)
        seconds = time.monotonic() - began
        assert isinstance(values, list), values
        assert all(low <= int(it) <= self.confirmed[key] + 1 for low, it, key in zip(least, values, page, strict=True))
        self.queries.append((seconds, client("HUDDLE.LAST")))

    def write(self, client, began):
        key = random.choice(PRODUCTS)
        reply = client("INCR", key)
        assert reply == self.confirmed[key] + 1, reply
        self.confirmed[key] = reply
        self.writes.append(time.monotonic() - began)

    def measure(self, action):
        """The mean fan-out, and the p99 of queries and of writes in milliseconds, while `action` ran."""
        first_query, first_write = len(self.queries), len(self.writes)
        action()
        seconds, fanouts = zip(*self.queries[first_query:], strict=True)
        p99s = (1000 * statistics.quantiles(it, n=100)[-1] for it in (seconds, self.writes[first_write:]))
        return statistics.fmean(fanouts), *p99s


def leaders(client):
    return sorted(it["id"] for it in status(client)["servers"] if it.get("leads"))


def test():
    cluster = Cluster(SERVERS)
    client = cluster.client()
    ok(client, "MSET", *(word for key in PRODUCTS for word in (key, 0)))
    load = Load(cluster)
    until("the pages are gathered", lambda: load.measure(lambda: time.sleep(2))[0] < 1.3, 180)
    usual, before = load.measure(lambda: time.sleep(USUAL_SECONDS)), leaders(client)
    zones = [range(zone, SERVERS, 3) for zone in range(3)]
    waves = [[n] for zone in zones for n in zone] if "--singly" in sys.argv else zones
    rolling = load.measure(lambda: [cluster.restart(*wave) for wave in waves])
    settling = load.measure(lambda: time.sleep(SETTLING_SECONDS))
    print("fan-out, and p99 of queries and of writes in ms")
    for name, figures in {"usual": usual, "rolling": rolling, "settling": settling}.items():
        print(name, *(f"{it:.2f}" for it in figures))
    if load.wrong:
        return f"{len(load.wrong)} requests went wrong: {load.wrong[:3]}"
    if max(rolling[0], settling[0]) > usual[0] + FANOUT_RISE_MAX:
        return f"the fan-out rose from {usual[0]:.1f} to {max(rolling[0], settling[0]):.1f}"
    if "--timed" in sys.argv and max(rolling[1], settling[1]) > P99_RISE_MAX * usual[1]:
        return f"the p99 rose from {usual[1]:.1f} to {max(rolling[1], settling[1]):.1f} ms"
    # One that has lost an election on a busy machine rests for a minute.
    deadline = time.monotonic() + 150
    while (after := leaders(client)) != before and time.monotonic() < deadline:
        time.sleep(1)
    return after != before and f"the leaders were {before}, and are {after}"


run(test)

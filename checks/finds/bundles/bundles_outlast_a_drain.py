#!/usr/bin/env python3
"""After a drain, read groups that share their items are no longer gathered, though the status says healthy.

Each product is on three pages, so only bundles can gather them.
The drain leaves two cells of three. `--wide` leaves nine of ten. `--large` has six times the products.
"""

import random
import statistics
import sys
import time

from bundle_cluster import Cluster
from case_rig import ok, run, status, until

PRODUCTS = [f"product:{number}" for number in range(6000 if "--large" in sys.argv else 1000)]
# Gathering takes time as well as reads, so without a rate the limit would be shorter on a faster machine.
PAGE_ITEMS, RATE, FANOUT_MAX = 100, 400, 1.5
READS_MAX = 30_000 if "--large" in sys.argv else 12_000


def test():
    is_wide = "--wide" in sys.argv
    client, chance = Cluster(30 if is_wide else 9).client(), random.Random(7)
    ok(client, "HUDDLE.ADMIN", "DRAIN", 1)
    until("the cell is gone", lambda: all(it["cell"] != 1 for it in status(client)["servers"]), 90)
    ok(client, "MSET", *(word for key in PRODUCTS for word in (key, key)))
    orders = [chance.sample(PRODUCTS, len(PRODUCTS)) for _ in range(3)]
    pages = [order[start : start + PAGE_ITEMS] for order in orders for start in range(0, len(order), PAGE_ITEMS)]
    fanouts, began = [], time.monotonic()
    while len(fanouts) < 200 or statistics.fmean(fanouts[-200:]) > FANOUT_MAX and len(fanouts) < READS_MAX:
        page = chance.choice(pages)
        assert client("MGET", *page) == [key.encode() for key in page]
        fanouts.append(client("HUDDLE.LAST"))
        time.sleep(max(0, began + len(fanouts) / RATE - time.monotonic()))
    fanout = statistics.fmean(fanouts[-200:])
    return fanout > FANOUT_MAX, f"the fan-out is {fanout:.1f} after {len(fanouts)} reads"


run(test)

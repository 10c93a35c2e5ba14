#!/usr/bin/env python3
"""With right clocks and no fault, a script takes effect after an expiry before which it found its own key alive.

As in bugs 260 and 426. An offer ends at a fixed time. A bid gives its own key that expiry, and
enters the list of bids only if the key then exists. A snapshot shows the offer as expired, and no bid. The bid appears
afterwards, which no order of the two explains. The script takes a moment, so that the end falls into its run.

With `--multi` there is no script: a transaction sets the expiry and uses `COPY`, in the last milliseconds.
In the control, the bid's key got the same expiry from an earlier command.
"""

import random
import sys
import time

import case_rig
from case_rig import CONTROL

IS_MULTI = "--multi" in sys.argv
BID = """
if ARGV[2] == 'sets' then redis.call('SET', KEYS[1], 1, 'PXAT', ARGV[1]) end
local is_alive = redis.call('EXISTS', KEYS[1])
for _ = 1, 15000000 do end
if is_alive == 1 then redis.call('SET', KEYS[2], 'bid') end
return {is_alive}
"""


def case(cluster):
    bidder = cluster.found(6, "--placement", "hash")
    closer = case_rig.Client(bidder.port)
    in_time, missed, give_up_at = 0, 0, time.monotonic() + 30
    while time.monotonic() < give_up_at and missed < 3:
        offer, own, bids = (f"{name}{random.random()}" for name in ("offer", "own", "bids"))
        end = int(time.time() * 1000) + (150 if IS_MULTI else 800)
        closer.pipeline([("MSET", own, 1, bids, "none"), ("SET", offer, 1, "PXAT", end)])
        if CONTROL:
            closer("SET", own, 1, "PXAT", end)
        time.sleep(max(0, end / 1000 - time.time() - random.random() ** 2 * (0.03 if IS_MULTI else 0.8)))
        if IS_MULTI:
            setting = [("SET", own, 1, "PXAT", end)] * (not CONTROL)
            commands = [
                ("MULTI",),
                *setting,
                ("COPY", own, own + "copy"),
                ("SET", bids, "bid"),
                ("EXISTS", own),
                ("EXEC",),
            ]
        else:
            commands = [("EVAL", BID, 2, own, bids, end, "keeps" if CONTROL else "sets")]
        bidder.send_all(commands)
        while (snapshot := closer("MGET", offer, bids))[0] is not None:
            time.sleep(0 if IS_MULTI else 0.005)
        reply = [bidder.read() for _ in commands][-1]
        if isinstance(reply, list) and reply[-1] == 1:
            in_time += 1
            missed += snapshot[1] == b"none"
    return missed, f"{missed} of {in_time} bids that were in time are missing beside the expired offer"


case_rig.main(case)

#!/usr/bin/env python3
"""A script that loops over 900 undeclared items of 2 KB always gets UNAVAILABLE, on an idle cluster.

It decodes each item's JSON and keeps the result, which takes more than a small runner's 12 MiB. With `--cpu` it keeps
nothing, but works for about a third of a second on 200 items. `--control` declares the keys.
"""

import json
import sys
import time

import case_rig
from rig import Error

BY_CPU = "--cpu" in sys.argv
COUNT = 200 if BY_CPU else 900
WORK = "for j = 1, 250000 do n = n + j end" if BY_CPU else "all[i] = item"
SCRIPT = f"""local all, sum, n = {{}}, 0, 0
for i = 1, {COUNT} do
  local item = cjson.decode(redis.call('GET', 'item:' .. i))
  sum = sum + item.price
  {WORK}
end
return sum"""


def case(cluster):
    client, keys = cluster.found(3), [f"item:{i + 1}" for i in range(COUNT)]
    client.fill(keys, json.dumps({"price": 1, "sizes": [{"id": i, "left": 5} for i in range(90)]}))
    declared, began = keys if case_rig.CONTROL else [], time.monotonic()
    replies = [client("EVAL", SCRIPT, len(declared), *declared) for _ in range(3)]
    took = (time.monotonic() - began) / 3
    assert all(it == COUNT or isinstance(it, Error) for it in replies), f"a wrong sum: {replies}"
    return COUNT not in replies, f"three calls gave {[str(it)[-24:] for it in replies]}, in {took:.1f} s each"


case_rig.main(case)

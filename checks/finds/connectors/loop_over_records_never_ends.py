#!/usr/bin/env python3
"""On a sound, idle cluster, a script that adds up 24 hourly fields of each of 1,500 undeclared hashes gets UNAVAILABLE.

The 17th command on one stand-in is taken for a circle, so each run finds one key. `--control` reads 16 fields.
With `--json`, each of 1,500 records of JSON names one more key. Their prefixes are one letter long, so a record
of the wrong kind stands in. That control has long prefixes.
"""

import json
import sys
import time

from case_rig import CONTROL, main

COUNT, FIELDS = 1500, 16 if CONTROL else 24
HOURS = f"for hour = 1, {FIELDS} do sum = sum + redis.call('HGET', 'visits:' .. id, hour) end"
LINE, PRICE = ("line:", "price:") if CONTROL else ("l:", "p:")
JSON = f"""local line = cjson.decode(redis.call('GET', '{LINE}' .. id))
sum = sum + line.count * redis.call('GET', '{PRICE}' .. line.item)"""


def case(cluster):
    client, seen, is_json = cluster.found(3), [], "--json" in sys.argv
    assert client("RPUSH", "ids", *range(COUNT)) == COUNT
    hours = [word for hour in range(1, 25) for word in (hour, 1)]
    for first in range(0, COUNT, 100):
        ids = range(first, first + 100)
        assert set(client.pipeline([("HSET", f"visits:{i}", *hours) for i in ids])) == {24}
        lines = [("MSET", f"{LINE}{i}", json.dumps({"item": i, "count": FIELDS}), f"{PRICE}{i}", 1) for i in ids]
        assert set(client.pipeline(lines)) == {"OK"}
    body = JSON if is_json else HOURS
    script = f"local sum = 0 for _, id in ipairs(redis.call('LRANGE', KEYS[1], 0, -1)) do {body} end return sum"
    for _ in range(3):
        began = time.monotonic()
        seen.append((str(client("EVAL", script, 1, "ids"))[:32], round(time.monotonic() - began, 2)))
    return any(reply != str(COUNT * FIELDS) for reply, _ in seen), seen


main(case)

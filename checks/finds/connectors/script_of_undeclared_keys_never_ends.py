#!/usr/bin/env python3
"""On a sound, idle cluster, a script that adds up 2,000 small undeclared keys always gets UNAVAILABLE (X1, G1; 65,536
keys are allowed).

Redis takes about 2 ms. With --control, the same script on the same keys has `or 0` after its GET, and gives the
sum.
"""

import time

from case_rig import CONTROL, main, set_all

COUNT = 2000
SCRIPT = f"""local sum = 0
for _, id in ipairs(redis.call('LRANGE', KEYS[1], 0, -1)) do
  sum = sum + (redis.call('GET', 'price:' .. id) {"or 0" if CONTROL else ""})
end
return sum"""


def case(cluster):
    client, seen = cluster.found(3), []
    assert client("RPUSH", "cart", *range(COUNT)) == COUNT
    set_all(client, [f"price:{i}" for i in range(COUNT)], 1)
    for _ in range(3):
        began = time.monotonic()
        seen.append((str(client("EVAL", SCRIPT, 1, "cart"))[:32], round(time.monotonic() - began, 2)))
    return any(reply != str(COUNT) for reply, _ in seen), seen


main(case)

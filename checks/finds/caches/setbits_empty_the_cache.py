#!/usr/bin/env python3
"""One pipeline of SETBITs on a bitmap that exists, and doesn't grow, evicts most keys of a cell that is 1% full.

The control sends the same SETBITs one at a time. `--multi` sends them as a transaction.
"""

import sys
import time

from case_rig import CONTROL, existing, info, main, ok
from rig import Error

CAPACITY = 4 << 30  # the default
BITMAP_BYTES = 12_500_000  # a bit for each of 100 million users


def case(cluster):
    client = cluster.found(3)
    ok(client, "CONFIG", "SET", "maxmemory-policy", "volatile-lru")
    assert client("SETBIT", "seen", 8 * BITMAP_BYTES - 1, 1) == 0
    keys = [f"session:{i}" for i in range(20_000)]
    for i in range(0, len(keys), 500):
        assert set(client.pipeline([("SET", key, "x" * 1000, "EX", 86400) for key in keys[i : i + 500]])) == {"OK"}
    time.sleep(1.5)
    assert existing(client, keys) == len(keys)
    used = info(client, "used_memory")
    bits = [("SETBIT", "seen", 8 * BITMAP_BYTES - 2 - i, 1) for i in range(340)]
    if CONTROL:
        replies = [client(*it) for it in bits]
    elif "--multi" in sys.argv:
        replies = client.pipeline([("MULTI",), *bits, ("EXEC",)])
    else:
        replies = client.pipeline(bits)
    errors = [it for it in replies if isinstance(it, Error)]
    time.sleep(2)
    lost = len(keys) - existing(client, keys)
    return lost, (
        f"the cell was {100 * used / CAPACITY:.1f}% full; after {len(bits)} SETBITs that added no byte "
        f"({len(errors)} failed), {lost} of {len(keys)} keys were gone"
    )


main(case)

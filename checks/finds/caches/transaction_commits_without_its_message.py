#!/usr/bin/env python3
"""A transaction whose PUBLISH passes Huddle's limit of 1 MiB still commits its writes.

In the control the transaction passes the limit on a key's length instead.
"""

from case_rig import CONTROL, main
from rig import Error


def case(cluster):
    client = cluster.found(3)
    too_much = ("SET", "k" * 481, 1) if CONTROL else ("PUBLISH", "orders", "x" * ((1 << 20) + 1))
    reply = client.pipeline([("MULTI",), ("SET", "order", "placed"), too_much, ("EXEC",)])[-1]
    value = client("GET", "order")
    is_half = value and any(isinstance(it, Error) for it in reply)
    return is_half, f"EXEC got {reply!r}, and the key is {value!r}"


main(case)

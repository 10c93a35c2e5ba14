#!/usr/bin/env python3
"""One RENAME of a tiny key aborts a transaction that is within every limit of docs/gateway.md (G1, G19).

The transaction gives 70 strings of 1 MB a time to live, and renames a key of one byte. The RENAME makes all of it run
beside the gateway, on whole items, under the scripts' limit of 64 MiB. With --control, a SET takes RENAME's place.
"""

from case_rig import CONTROL, main, ok
from rig import Error


def case(cluster):
    client, keys = cluster.found(3), [f"page{i}" for i in range(70)]
    client.fill(keys, "x" * 1_000_000)
    ok(client, "SET", "next", 2)
    last = ("SET", "version", 2) if CONTROL else ("RENAME", "next", "version")
    reply = client.pipeline([("MULTI",), *[("EXPIRE", key, 600) for key in keys], last, ("EXEC",)])[-1]
    return isinstance(reply, Error), f"EXEC gave {str(reply)[:120]}"


main(case)

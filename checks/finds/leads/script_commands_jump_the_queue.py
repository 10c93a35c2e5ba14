#!/usr/bin/env python3
"""In a transaction, SCRIPT runs before the commands that were sent ahead of it, and even if EXEC gives nil.

The control sends the same to Redis.
"""

import hashlib

from case_rig import CONTROL, main, ok, redis
from rig import Client, Error

DEBIT = "return redis.call('DECRBY', KEYS[1], 10)"


def case(cluster):
    client = redis(cluster) if CONTROL else cluster.found(3)
    other, wrong = Client(client.port), []

    def run(*commands):
        return client.pipeline([["MULTI"], *commands, ["EXEC"]])[-1]

    digest = client("SCRIPT", "LOAD", DEBIT)
    ok(client, "MSET", "from", 100, "to", 100)
    reply = run(["EVALSHA", digest, 1, "from"], ["SCRIPT", "FLUSH"], ["INCRBY", "to", 10])
    if sum(map(int, client("MGET", "from", "to"))) != 200:
        wrong.append(f"EVALSHA, SCRIPT FLUSH, INCRBY gave {reply}")

    client("SCRIPT", "LOAD", DEBIT)
    ok(client, "WATCH", "k")
    ok(other, "SET", "k", 1)
    reply = run(["SCRIPT", "FLUSH"], ["SET", "k", 2])
    if client("SCRIPT", "EXISTS", digest) != [1]:
        wrong.append(f"a transaction that gave {reply} flushed the scripts")

    reply = run(["EVAL", "return 7", 0], ["SCRIPT", "EXISTS", hashlib.sha1(b"return 7").hexdigest()], ["SET", "k", 3])
    if not isinstance(reply, Error) and reply[1] != [1]:
        wrong.append(f"EVAL, SCRIPT EXISTS of it, SET gave {reply}")
    return wrong, "; ".join(wrong) or "all three transactions kept their order"


main(case)

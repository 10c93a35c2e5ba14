#!/usr/bin/env python3
"""While the coordinator is down, an EXEC with four PUBLISHes is silent for 7 s, though it was committed at once.

Default redis-py gives up after 5 s and sends it again, so one call applies the transaction several times.
The control has one PUBLISH."""

import time

import redis
import rig
from case_rig import CONTROL, main


def case(cluster):
    client = cluster.found(6)
    timed, counter = client.keys_of(1, 2, 2)
    channels = ["orders"] if CONTROL else ["orders", "audit", "mail", "stock"]
    stock = redis.Redis(port=client.port)
    stock.ping()
    cluster.stop(0, 1)
    assert rig.within(20, lambda: client("MSET", timed, 0, counter, 0) == "OK")
    for command in [["MULTI"], ["INCR", timed], *[["PUBLISH", it, "news"] for it in channels]]:
        client(*command)
    began = time.time()
    reply = client("EXEC")
    silence = time.time() - began
    print("EXEC:", reply)
    transaction = stock.pipeline().incr(counter)
    for channel in channels:
        transaction.publish(channel, "news")
    try:
        print("redis-py:", transaction.execute())
    except redis.RedisError as error:
        print("redis-py:", repr(error))
    count = int(client("GET", counter))
    return (
        silence > 4.5 or count > 1,
        f"EXEC was silent for {silence:.1f} s; one call of redis-py applied its INCR {count} times",
    )


main(case)

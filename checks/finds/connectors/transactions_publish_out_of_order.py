#!/usr/bin/env python3
"""With no fault, two transactions' messages arrive in the opposite order to their commits, so a subscriber is left
with the old value (X1, G1).

Two clients each send MULTI, SET price N, PUBLISH price N, EXEC. Once both have their replies, the last message must
be the key's value. With --one-gateway, which must pass too, they share a gateway. With --control, the second client
waits for the first. With --redis, the same runs against redis-server.
"""

import sys

from case_rig import CONTROL, main, redis
from rig import Client

ROUNDS = 1000


def case(cluster):
    first = redis(cluster) if "--redis" in sys.argv else cluster.found(3)
    second = Client(first.port) if {"--redis", "--one-gateway"} & set(sys.argv) else cluster.gateway(range(3))
    subscriber, wrong = Client(first.port), 0
    assert subscriber("SUBSCRIBE", "price")[2] == 1
    for i in range(ROUNDS):
        for together in [[first], [second]] if CONTROL else [[first, second]]:
            for client in together:
                price = 2 * i + (client is second)
                client.send_all([("MULTI",), ("SET", "price", price), ("PUBLISH", "price", price), ("EXEC",)])
            for client in together:
                assert [client.read() for _ in range(4)][3] == ["OK", 1]
        subscriber.read()
        wrong += int(subscriber.read()[2]) != int(first("GET", "price"))
    return wrong, f"in {wrong} of {ROUNDS} rounds the subscriber's last message was the overwritten value"


main(case)

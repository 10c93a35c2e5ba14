#!/usr/bin/env python3
"""A rolling restart by the guide makes a transaction of SET and PUBLISH raise, and drops its message (O6, X8, G16).

Default redis-py sends that transaction, as Celery's result backend does, while each server in turn gets SIGTERM,
restarts and is ready. With --control the transaction has no PUBLISH.
"""

import signal
import threading
import time

import redis as redis_py
import rig
from case_rig import CONTROL, main
from rig import within


def case(cluster):
    admin = cluster.found(3)
    client, errors, done, count = redis_py.Redis("127.0.0.1", admin.port), [], threading.Event(), [0]

    def write():
        while not done.wait(0.01):
            transaction = client.pipeline().set("result", count[0])
            count[0] += 1
            try:
                (transaction if CONTROL else transaction.publish("result", "ready")).execute()
            except redis_py.RedisError as error:
                errors.append(str(error))

    writer = threading.Thread(target=write)
    writer.start()
    for server in [0, 1, 2] * 2:
        cluster.stop(server, how=signal.SIGTERM)
        cluster.start(server)
        time.sleep(2)
        assert within(30, lambda: all(rig.is_ready(admin, it) for it in range(3)))
        admin.wait_for_cells(1)
    done.set()
    writer.join()
    return errors, f"{len(errors)} of {count[0]} transactions raised in six restarts: {set(errors) or ''}"


main(case)

#!/usr/bin/env python3
"""A user's pipeline goes on reading and writing long after ACL DELUSER got OK from the same gateway.

`--revoke` takes the user's keys and commands away instead. The control sends the same commands one at a time.
"""

import sys
import threading
import time

from case_rig import CONTROL, main, ok
from rig import Client

# About 10 ms of work, and then a read and a write.
SCRIPT = "local n=0 for i=1,1500000 do n=n+i end redis.call('INCR',KEYS[1]) return redis.call('GET',KEYS[2])"


def case(cluster):
    operator = cluster.found(3)
    ok(operator, "ACL", "SETUSER", "job", "on", ">word", "~*", "+@all", "-@dangerous")
    ok(operator, "SET", "token", "old")
    job, replies = Client(operator.port), []
    assert job("AUTH", "job", "word") == "OK"
    commands = [("EVALSHA", job("SCRIPT", "LOAD", SCRIPT), 2, "count", "token")] * 2000

    def work():
        try:
            if not CONTROL:
                job.send_all(commands)
            for command in commands:
                replies.append(job(*command) if CONTROL else job.read())
        except OSError:
            pass

    thread = threading.Thread(target=work)
    thread.start()
    time.sleep(1)
    change = ("SETUSER", "job", "resetkeys", "-@all") if "--revoke" in sys.argv else ("DELUSER", "job")
    assert operator("ACL", *change) in (1, "OK")
    changed_at = time.monotonic()
    time.sleep(3.5)  # longer than the deadline of any command that had begun
    ok(operator, "SET", "token", "new")
    before = int(operator("GET", "count") or 0)
    assert before > 0
    thread.join(120)
    seconds, late = time.monotonic() - changed_at, int(operator("GET", "count")) - before
    leaks = replies.count(b"new")
    return late or leaks, (
        f"from 3.5 s after ACL {change[0]} was confirmed, the user made {late} writes, and read a value "
        f"that was set only then {leaks} times; it had ended after {seconds:.0f} s"
    )


main(case)

#!/usr/bin/env python3
"""Default redis-py sends an INCR to a gateway that is paused for 7 s. It times out and sends the INCR again, and the
gateway then runs both. With `--redis`, a real Redis takes the gateway's place. The control has no timeout.
"""

import signal
import sys
import threading

import case_rig
import redis
from case_rig import CONTROL, main, ok


def case(cluster):
    client = case_rig.redis(cluster) if "--redis" in sys.argv else cluster.found(3)
    process = client.process if "--redis" in sys.argv else cluster.processes["gateway-1"]
    ok(client, "SET", "once", 0)
    caller = redis.Redis(host="127.0.0.1", port=client.port, **({"socket_timeout": None} if CONTROL else {}))
    caller.ping()
    process.send_signal(signal.SIGSTOP)
    threading.Timer(7, process.send_signal, [signal.SIGCONT]).start()
    reply = caller.incr("once")
    count = client("INCRBY", "once", 0)
    return count != 1, f"the INCR was applied {count} times, and the call gave {reply}"


main(case)

#!/usr/bin/env python3
"""After publishing was out for some seconds, a default ioredis subscriber is connected, "ready", and deaf for good
(E9, G28, G2).

Two of the coordinator's servers are killed, and come back after 9 s. Further forms, which must pass too: --link no
process fails. The subscriber's gateway loses its packets to the coordinator's servers for 12 s. --restart
everything restarts, and the gateway is back 9 s before the servers. With --control, only the gateway is away for 9
s, as a Redis would be, and ioredis subscribes again. It needs node, with `ioredis` in NODE_PATH ($IOREDIS names
another package, such as an alias of ioredis@5), and nft for --link.
"""

import subprocess
import sys
import threading
import time

from case_rig import CONTROL, main, spawn
from rig import Client, within

PROGRAM = """
const Redis = require(process.env.IOREDIS || 'ioredis'), client = new Redis(+process.argv[1], '127.0.0.1');
client.on('error', error => console.log('error', error.message));
client.on('message', (_, message) => console.log('got', message));
client.subscribe('news');
setInterval(() => console.log('status', client.status), 500);
"""
GROUP = 4242


def case(cluster):
    publisher = cluster.found(3)
    gateway = cluster.new_gateway("second", "127.0.0.1:20070", cluster.seeds(range(3)))
    gateway.group = GROUP
    cluster.launch("second", gateway)
    node, lines = spawn("node", "-e", PROGRAM, 20070), []
    threading.Thread(target=lambda: [lines.append(it.strip()) for it in node.stdout], daemon=True).start()
    assert within(20, lambda: publisher("PUBLISH", "news", "before") == 1 and "got before" in lines), lines
    if "--link" in sys.argv and not CONTROL:
        rule = f"meta skgid {GROUP} tcp dport {{ 20001, 20003, 20005 }} drop"
        table = f"table inet cut {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
        time.sleep(12)
        subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
    else:
        away = ["second"] if CONTROL else [0, 1, 2, "second"] if "--restart" in sys.argv else [0, 1]
        cluster.stop(*away)
        time.sleep(9 * CONTROL)
        if "second" in away:
            cluster.launch("second", gateway)
        time.sleep(9 * (not CONTROL))
        cluster.start(*[it for it in away if it != "second"])
    assert within(25, lambda: isinstance(Client(20070)("PUBLISH", "other", "x"), int) if time.sleep(1) is None else 0)
    heard = within(12, lambda: (publisher("PUBLISH", "news", "after"), "got after" in lines)[1])
    errors = sorted({it for it in lines if "UNAVAILABLE" in it})
    state = lines[-1] if node.poll() is None else f"node exited with {node.poll()}"
    return not heard, f"heard a message within 12 s of the cluster's return: {heard}; {state}; {errors}"


main(case)

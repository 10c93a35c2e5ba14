#!/usr/bin/env python3
"""A rolling restart of the servers makes default ioredis 6 apply writes twice, if it has also subscribed (O6, X1, X8).

In RESP3, which ioredis 6 speaks, one connection may subscribe and write. When the coordinator's leader changes, the
gateway closes that connection just after a commit, without sending the replies that it has. The client sends those
writes again. The gateway never stops, and the servers stop by SIGTERM, one at a time. With --control, a second
connection subscribes instead. It needs `ioredis` 6 in NODE_PATH.
"""

import signal
import subprocess
import time

from case_rig import CONTROL, coordinators_leader, main, spawn

PROGRAM = """
const [port, form] = process.argv.slice(1);
const client = new (require('ioredis'))(+port, '127.0.0.1');
let isDone = false, confirmed = 0;
process.stdin.on('end', () => isDone = true).resume();
(async () => {
  await (form == 'control' ? client.duplicate() : client).subscribe('news');
  console.log('subscribed');
  await Promise.all([1, 2, 3].map(async () => { while (!isDone) { await client.incr('orders'); confirmed++; } }));
  console.log(confirmed);
  process.exit(0);
})();
"""


def case(cluster):
    client = cluster.found(3)
    node = spawn("node", "-e", PROGRAM, client.port, "control" if CONTROL else "plain", stdin=subprocess.PIPE)
    assert node.stdout.readline() == "subscribed\n"
    for _ in range(3):
        time.sleep(1)
        server = coordinators_leader(cluster)
        cluster.stop(server, how=signal.SIGTERM)
        cluster.start(server)
        time.sleep(2)
        client.wait_for_cells(1)
    confirmed, counted = int(node.communicate(timeout=30)[0]), int(client("GET", "orders"))
    return counted != confirmed, f"{confirmed} calls of incr, none of which failed, counted {counted}"


main(case)

#!/usr/bin/env python3
"""With no fault, one transaction that passes a limit makes ioredis's later ones commit without their script (G28, X1).

This is what is left of bug 380. ioredis sends a script's text once on a connection. The first transfer (MULTI, a
script that debits, INCRBY, EXEC) names a key of 500 bytes, and is rightly aborted. Five sound transfers follow. Each
gives NOSCRIPT for its debit, and makes its credit. With --control, a sound transfer comes first. With --redis, the
same runs against redis-server. It needs `ioredis` in NODE_PATH.
"""

import subprocess
import sys

from case_rig import CONTROL, main, ok, redis, spawn

PROGRAM = """
const [port, form] = process.argv.slice(1);
const client = new (require('ioredis'))(+port, '127.0.0.1');
client.defineCommand('debit', {numberOfKeys: 1, lua: "return redis.call('DECRBY', KEYS[1], ARGV[1])"});
const show = it => it.then(r => console.log(String(r).slice(0, 70)), e => console.log(e.message));
const transfer = (to, sum) => show(client.multi().debit('from', sum).incrby(to, sum).exec());
(async () => {
  if (form == 'control') await transfer('to', 0);
  await transfer('x'.repeat(500), 0);
  for (let i = 0; i < 5; i++) await transfer('to', 10);
  client.disconnect();
})();
"""


def case(cluster):
    client = redis(cluster) if "--redis" in sys.argv else cluster.found(3)
    ok(client, "MSET", "from", 100, "to", 0)
    node = spawn("node", "-e", PROGRAM, client.port, "control" if CONTROL else "plain", stdin=subprocess.DEVNULL)
    seen = node.communicate(timeout=90)[0].splitlines()
    assert node.returncode == 0, seen
    balances = [int(it) for it in client("MGET", "from", "to")]
    return sum(balances) != 100, f"balances {balances}, which should add up to 100: {seen[:3]}"


main(case)

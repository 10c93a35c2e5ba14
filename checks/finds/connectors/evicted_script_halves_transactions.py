#!/usr/bin/env python3
"""With no fault, another client's one-off scripts make ioredis's transactions commit without their script (G28, X1).

ioredis sends a script's text once on a connection, by EVAL, and can't send it again within a transaction. The gateway
drops such scripts by age, however busy they are. Between transfers (MULTI, a script that debits, INCRBY, EXEC), another
client runs 2,000 scripts that each have 10 KB of data in their text. Redis 7.2 drops no script. With --control, those
are all one script. With --redis, the same runs against redis-server. It needs `ioredis` in NODE_PATH.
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
  const other = client.duplicate();
  for (let i = 0; i < 2000; i++) {
    if (i % 20 == 0) await transfer('to', 1);
    await other.eval(`return #'${'x'.repeat(10000)}${form == 'control' ? 0 : i}'`, 0);
  }
  other.disconnect();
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
    return sum(balances) != 100, f"balances {balances}, which should add up to 100: {seen[-1]}"


main(case)

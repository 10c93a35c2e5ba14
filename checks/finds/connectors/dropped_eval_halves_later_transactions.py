#!/usr/bin/env python3
"""After one EVAL is dropped for its size, ioredis's later transactions commit without that script (G28, X1).

ioredis sends a script's text once on a connection, and EVALSHA from then on. The gateway caches the text of an EVAL
that it refuses (bugs 380 and 406), but not if it drops the command unparsed. Here the script's first call has 33 MiB of
arguments, which Redis would run. Five transfers follow (MULTI, the script debits, INCRBY, EXEC).
With --control it has 24 MiB, and is refused too. It needs `ioredis` in NODE_PATH.
"""

import subprocess

from case_rig import CONTROL, main, ok, spawn

PROGRAM = """
const [port, mebibytes] = process.argv.slice(1);
const client = new (require('ioredis'))(+port, '127.0.0.1');
client.defineCommand('debit', {numberOfKeys: 1, lua: "return redis.call('DECRBY', KEYS[1], ARGV[1])"});
const show = it => it.then(r => console.log(String(r).slice(0, 70)), e => console.log(e.message));
(async () => {
  await show(client.debit('from', 0, Buffer.alloc(mebibytes << 20)));
  for (let i = 0; i < 5; i++) await show(client.multi().debit('from', 10).incrby('to', 10).exec());
  client.disconnect();
})();
"""


def case(cluster):
    client = cluster.found(3)
    ok(client, "MSET", "from", 100, "to", 0)
    node = spawn("node", "-e", PROGRAM, client.port, 24 if CONTROL else 33, stdin=subprocess.DEVNULL)
    seen = node.communicate(timeout=90)[0].splitlines()
    assert node.returncode == 0 and seen[0].startswith("ERR"), seen
    balances = [int(it) for it in client("MGET", "from", "to")]
    return sum(balances) != 100, f"balances {balances}, which should add up to 100: {seen[:2]}"


main(case)

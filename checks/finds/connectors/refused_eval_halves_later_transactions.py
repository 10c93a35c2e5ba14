#!/usr/bin/env python3
"""After one UNAVAILABLE, all of ioredis's later transactions with a script commit without that script (G28, X1).

ioredis sends a script's text once on a connection, and EVALSHA from then on. A cell is paused, so a write ends as
UNKNOWN, and the first transfer (MULTI, a script that debits, INCRBY, EXEC) is refused. Once all is sound, five more
follow. With --control the first transfer is refused too, but with no UNKNOWN before it.
It needs `ioredis` in NODE_PATH.
"""

import subprocess

import rig
from case_rig import CONTROL, main, ok, spawn

PROGRAM = """
const [port, from, to, other, form, ...pids] = process.argv.slice(1);
const client = new (require('ioredis'))(+port, '127.0.0.1');
client.defineCommand('debit', {numberOfKeys: 1, lua: "return redis.call('DECRBY', KEYS[1], ARGV[1])"});
const show = it => it.then(r => console.log(String(r).slice(0, 70)), e => console.log(e.message));
const transfer = () => show(client.multi().debit(from, 10).incrby(to, 10).exec());
(async () => {
  await client.set(other, 0);
  pids.forEach(pid => process.kill(+pid, 'SIGSTOP'));
  if (form == 'doubt') await show(client.set(other, 1));
  await transfer();
  pids.forEach(pid => process.kill(+pid, 'SIGCONT'));
  while (await client.mget(from, to, other).then(() => false, () => true)) await new Promise(r => setTimeout(r, 200));
  for (let i = 0; i < 5; i++) await transfer();
  client.disconnect();
})();
"""


def case(cluster):
    client = cluster.found(6)
    keys = client.keys_of(1, 3, 2)
    ok(client, "MSET", keys[0], 100, keys[1], 0)
    pids = [cluster.processes[it].pid for it in rig.roles(client, 1)[1:]]
    node = spawn(
        "node", "-e", PROGRAM, client.port, *keys, "plain" if CONTROL else "doubt", *pids, stdin=subprocess.DEVNULL
    )
    seen = node.communicate(timeout=90)[0].splitlines()
    assert node.returncode == 0 and (CONTROL or seen[0].startswith("UNKNOWN")), seen
    balances = [int(it) for it in client("MGET", *keys[:2])]
    return sum(balances) != 100, f"balances {balances}, which should add up to 100: {seen}"


main(case)

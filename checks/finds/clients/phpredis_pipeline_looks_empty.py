#!/usr/bin/env python3
"""On a new connection, phpredis gives an empty result for a failed transaction in a pipeline, and doesn't raise.

Two servers of the cell are paused. With `--full` there is no fault, and the EXEC gets FULL. Each form of pipeline
must raise, and leave the client in step and in its database.
With `--echo`, each begins with the ECHO that the manual advises.
The control has no fault. $PHP may name another PHP, with its options.
"""

import json
import os
import signal
import sys

import rig
from case_rig import CONTROL, main, ok, spawn

PHP = r"""
[, $port, $bytes, $echoes] = $argv;
$value = str_repeat('x', $bytes);
$forms = [
    'one' => fn($r) => $r->multi()->set('cart', $value)->exec(),
    'among others' => fn($r) => $r->echo('a')->multi()->incr('n')->set('cart', $value)->exec()->echo('b'),
    'raw' => fn($r) => $r->rawCommand('MULTI')->rawCommand('SET', 'cart', $value)->rawCommand('EXEC'),
    'half raw' => fn($r) => $r->rawCommand('MULTI')->set('cart', $value)->rawCommand('EXEC'),
];
foreach ($forms as $name => $form) {
    $r = new Redis(); $r->connect('127.0.0.1', $port); $r->select(1);
    $pipeline = $echoes ? $r->pipeline()->echo('phpredis:1') : $r->pipeline();
    try { $ends[$name] = json_encode($form($pipeline)->exec()); }
    catch (RedisException $e) { $ends[$name] = 'raised ' . $e->getMessage(); }
    if ([$r->echo('first'), $r->echo('second')] !== ['first', 'second']) { $ends[$name] = 'out of step'; }
    if (!str_contains($r->rawCommand('CLIENT', 'INFO'), ' db=1 ')) { $ends[$name] = 'in another database'; }
}
echo json_encode([phpversion('redis'), $ends]), "\n";
"""
FULL = "--full" in sys.argv


def case(cluster):
    client = cluster.found(3, *["--capacity", "2MB"] * FULL)
    ok(client, "SET", "n", 0)
    for server in [] if FULL or CONTROL else rig.roles(client, 0)[1:]:
        cluster.processes[server].send_signal(signal.SIGSTOP)
    words = client.port, 3_000_000 if FULL else 1, int("--echo" in sys.argv)
    php = spawn(*os.environ.get("PHP", "php").split(), "-r", PHP, *words)
    release, ends = json.loads(php.stdout.readline())
    is_right = (lambda it: "true" in it) if CONTROL else (lambda it: it.startswith("raised"))
    return not all(map(is_right, ends.values())), f"phpredis {release}: {ends}"


main(case)

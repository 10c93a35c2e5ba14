#!/usr/bin/env python3
"""After one failed EXEC, phpredis's RedisCluster is given other keys' values, with no error.

Two servers of the cell are paused for 3.5 s at the EXEC. The program catches the exception, and reads four keys once
all is well again. In the control the command that fails is a plain SET.
Further forms: `--watch`, where only the WATCH before it meets the pause, and `--full`, where there is no fault and
the EXEC gets FULL.
"""

import json
import signal
import subprocess
import sys
import time

import rig
from case_rig import CONTROL, main, ok, spawn

PHP = r"""
[, $port, $form, $bytes] = $argv;
$r = new RedisCluster(null, ["127.0.0.1:$port"]);
$value = str_repeat('x', $bytes);
echo "pause\n"; fgets(STDIN);
try {
    if ($form == 'watch') { $r->watch('cart'); sleep(3); }
    $failure = $form == 'set' ? $r->set('cart', $value) : $r->multi()->set('cart', $value)->exec();
} catch (Exception $e) { $failure = 'raised ' . $e->getMessage(); }
fgets(STDIN);
foreach (['ann', 'bob', 'cat', 'dan'] as $key) {
    try { $got[$key] = $r->get($key); } catch (Exception $e) { $got[$key] = 'raised ' . $e->getMessage(); }
}
echo json_encode(compact('failure', 'got') + ['version' => phpversion('redis')]), "\n";
"""
FULL = "--full" in sys.argv


def case(cluster):
    client = cluster.found(3, *["--capacity", "2MB"] * FULL)
    gateway = cluster.gateway(range(3), "--cluster-mode")
    for key in "ann", "bob", "cat", "dan":
        ok(gateway, "SET", key, f"value of {key}")
    paused = [] if FULL else [cluster.processes[it] for it in rig.roles(client, 0)[1:]]
    form = "set" if CONTROL else "watch" if "--watch" in sys.argv else "exec"
    php = spawn("php", "-r", PHP, gateway.port, form, 3_000_000 if FULL else 1, stdin=subprocess.PIPE)
    assert php.stdout.readline() == "pause\n"
    for how, before, after in (signal.SIGSTOP, 0, 3.5), (signal.SIGCONT, 4, 0):
        for server in paused:
            server.send_signal(how)
        time.sleep(before)
        print(file=php.stdin, flush=True)
        time.sleep(after)
    seen = json.loads(php.stdout.readline())
    crossed = [
        key for key, value in seen["got"].items() if str(value).startswith("value of") and value != f"value of {key}"
    ]
    return crossed, f"{len(crossed)} of 4 reads gave another key's value: {seen}"


main(case)

#!/usr/bin/env python3
"""After one failed EXEC, phpredis's Redis leaves its database for database 0, and reads and overwrites the keys there.

The program has selected database 1. Two servers of the cell are paused for 3.5 s at its EXEC. It catches the exception,
and goes on once all is well again. In the control the command that fails is a plain SET.
With `--full` there is no fault, and the EXEC gets FULL.
"""

import json
import signal
import subprocess
import sys
import time

import rig
from case_rig import CONTROL, main, ok, spawn
from rig import Client

PHP = r"""
[, $port, $form, $bytes] = $argv;
$r = new Redis(); $r->connect('127.0.0.1', $port); $r->select(1);
function attempt($call) { try { return $call(); } catch (Exception $e) { return 'raised ' . $e->getMessage(); } }
$value = str_repeat('x', $bytes);
echo "pause\n"; fgets(STDIN);
$failure = attempt(fn() => $form == 'set' ? $r->set('cart', $value) : $r->multi()->set('cart', $value)->exec());
fgets(STDIN);
$read = attempt(fn() => $r->get('owner'));
$written = attempt(fn() => $r->set('owner', 'new'));
echo json_encode(compact('failure', 'read', 'written') + ['version' => phpversion('redis')]), "\n";
"""
FULL = "--full" in sys.argv


def case(cluster):
    zero = cluster.found(3, *["--capacity", "2MB"] * FULL)
    one = Client(zero.port)
    ok(one, "SELECT", 1)
    ok(zero, "SET", "owner", "database 0")
    ok(one, "SET", "owner", "database 1")
    paused = [] if FULL else [cluster.processes[it] for it in rig.roles(zero, 0)[1:]]
    php = spawn(
        "php", "-r", PHP, zero.port, "set" if CONTROL else "exec", 3_000_000 if FULL else 1, stdin=subprocess.PIPE
    )
    assert php.stdout.readline() == "pause\n"
    for how, before, after in (signal.SIGSTOP, 0, 3.5), (signal.SIGCONT, 4, 0):
        for server in paused:
            server.send_signal(how)
        time.sleep(before)
        print(file=php.stdin, flush=True)
        time.sleep(after)
    seen = json.loads(php.stdout.readline())
    held = [it("GET", "owner") for it in (zero, one)]
    return seen["read"] == "database 0" or held[0] == b"new", f"{seen}; databases 0 and 1 then held {held}"


main(case)

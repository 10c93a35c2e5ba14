#!/usr/bin/env python3
"""With `--cluster-mode` and no fault, an aborted EXEC closes the connection, and Predis comes back as `default`.

It has logged in by `auth` as a user who may only read, and tries a write in a transaction, and then plain ones. In the
control the first write is a plain one too. It needs Predis.
"""

from case_rig import CONTROL, ended, main, ok, spawn

PHP = r"""
require 'Predis/Autoloader.php'; Predis\Autoloader::register();
[, $port, $form] = $argv;
$r = new Predis\Client("tcp://127.0.0.1:$port");
function attempt($f) { try { echo $f(), "\n"; } catch (Exception $e) { echo substr($e->getMessage(), 0, 30), "\n"; } }
$r->auth('reader', 'secret');
if ($form == 'exec') attempt(fn() => $r->multi());
attempt(fn() => $r->set('by-reader', 1));
if ($form == 'exec') attempt(fn() => $r->exec());
for ($i = 0; $i < 2; $i++) attempt(fn() => $r->set('by-reader', 1));
"""


def case(cluster):
    cluster.found(3)
    client = cluster.gateway(range(3), "--cluster-mode")
    ok(client, "ACL", "SETUSER", "reader", "on", ">secret", "~*", "+@read", "+@transaction")
    code, seen = ended(spawn("php", "-r", PHP, client.port, "set" if CONTROL else "exec"))
    assert code == 0 and "NOPERM" in seen, seen
    written = client("EXISTS", "by-reader")
    return written == 1, f"the reader wrote {written} keys: {seen}"


main(case)

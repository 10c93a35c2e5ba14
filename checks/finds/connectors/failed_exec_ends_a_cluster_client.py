#!/usr/bin/env python3
"""After a failed EXEC, a phpredis RedisCluster may fail every later command, though the cluster is sound.

Each of 40 clients has one EXEC refused with FULL, and then reads for a second. In the control it is a plain SET.
$PHP may name another command for PHP, to try another phpredis.
"""

import collections
import os

from case_rig import CONTROL, ended, main, ok, spawn

PHP = r"""
[, $port, $form] = $argv;
$r = new RedisCluster(null, ["127.0.0.1:$port"]);
try { $form == 'set' ? $r->setRange('cart', 3000000, 'x') : $r->multi()->setRange('cart', 3000000, 'x')->exec(); }
catch (Exception $e) {}
for ($i = 0; $i < 20; $i++) {
    usleep(50000);
    try { $got = $r->get("k$i"); $got = $got === "v$i" ? 'right' : 'wrong ' . json_encode($got); }
    catch (Exception $e) { $got = 'raised ' . $e->getMessage(); }
}
echo $got;
"""


def case(cluster):
    cluster.found(3, "--capacity", "2MB")
    gateway = cluster.gateway(range(3), "--cluster-mode")
    for i in range(20):
        ok(gateway, "SET", f"k{i}", f"v{i}")
    words = *os.environ.get("PHP", "php").split(), "-r", PHP, gateway.port, "set" if CONTROL else "exec"
    last = collections.Counter(ended(it)[1] for it in [spawn(*words) for _ in range(40)])
    return set(last) != {"right"}, f"the clients' 20th reads: {dict(last)}"


main(case)

"""phpredis takes a ZSCAN that fails for a complete one, and its later commands get other commands' replies.

The servers of one cell are paused in the middle of a scan. The control does the same with SSCAN, which raises.
"""

import json
import os
import signal
import subprocess
import sys
import time

from pair import pair, servers_of

PHP = r"""
$r = new Redis(); $r->connect('127.0.0.1', 6400);
$scan = $argv[1]; $it = null; $seen = 0; $pages = 0; $raised = false;
try {
    do {
        if (++$pages == 3) { echo "pause\n"; fgets(STDIN); }
        $page = $r->$scan('board', $it, null, 100);
        if ($page !== false) $seen += count($page);
    } while ($page !== false && $it > 0);
} catch (RedisException $e) { $raised = true; }
$error = $raised ? null : $r->getLastError();
echo "resume\n"; fgets(STDIN);
if ($raised) $r->connect('127.0.0.1', 6400);
$got = [];
foreach (['ann', 'bob', 'cat', 'dan'] as $key) {
    try { $got[$key] = $r->get($key); } catch (RedisException $e) { $got[$key] = 'raised ' . $e->getMessage(); }
}
echo json_encode(compact('seen', 'raised', 'error', 'got') + ['version' => phpversion('redis')]), "\n";
"""

control = "--control" in sys.argv
with pair() as (huddle, _):
    huddle(*(["SADD", "board", *range(5000)] if control else ["ZADD", "board", *[i // 2 for i in range(10000)]]))
    huddle.pipe([["SET", key, f"value of {key}"] for key in ("ann", "bob", "cat", "dan")])
    servers = list(servers_of(huddle, "board"))
    php = subprocess.Popen(
        ["php", "-r", PHP, "sScan" if control else "zScan"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    for line, how, wait in (("pause\n", signal.SIGSTOP, 0), ("resume\n", signal.SIGCONT, 4)):
        if not servers or php.stdout.readline() != line:
            print("the set-up broke")
            sys.exit(2)
        for pid in servers:
            os.kill(pid, how)
        time.sleep(wait)
        print(file=php.stdin, flush=True)
    result = json.loads(php.stdout.readline())
silent = result["seen"] < 5000 and not result["raised"] and not result["error"]
crossed = any(str(value).startswith("value of") and value != f"value of {key}" for key, value in result["got"].items())
print("a silent partial scan:" if silent else "the failure was reported:", "and crossed replies:" * crossed, result)
sys.exit(1 if silent or crossed else 0)

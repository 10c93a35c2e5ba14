"""phpredis takes a ZSCAN that fails for a complete one, and its later commands get other commands' replies.

The servers of one cell are paused in the middle of a scan. The control does the same with SSCAN, which raises.
"""

import json
import signal
import subprocess
import time

from case_rig import CONTROL, pair, run, spawn, status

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


def servers_of(huddle, key):
    cell = huddle("HUDDLE.LOCATE", key)[0]
    return [huddle.up.servers[n] for it in status(huddle)["cells"] if it["id"] == cell for n in it["servers"]]


def check():
    huddle, _ = pair()
    huddle(*(["SADD", "board", *range(5000)] if CONTROL else ["ZADD", "board", *[i // 2 for i in range(10000)]]))
    huddle.pipeline([["SET", key, f"value of {key}"] for key in ("ann", "bob", "cat", "dan")])
    servers = servers_of(huddle, "board")
    php = spawn("php", "-r", PHP, "sScan" if CONTROL else "zScan", stdin=subprocess.PIPE, stderr=None)
    for line, how, wait in (("pause\n", signal.SIGSTOP, 0), ("resume\n", signal.SIGCONT, 4)):
        assert servers and php.stdout.readline() == line
        for server in servers:
            server.send(how)
        time.sleep(wait)
        print(file=php.stdin, flush=True)
    result = json.loads(php.stdout.readline())
    silent = result["seen"] < 5000 and not result["raised"] and not result["error"]
    crossed = any(
        str(value).startswith("value of") and value != f"value of {key}" for key, value in result["got"].items()
    )
    verdict = "a silent partial scan:" if silent else "the failure was reported:"
    return silent or crossed, f"{verdict} {'and crossed replies:' * crossed} {result}"


run(check)

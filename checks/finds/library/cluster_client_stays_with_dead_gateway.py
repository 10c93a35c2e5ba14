#!/usr/bin/env python3
"""Cluster clients that were given two gateways never turn to the second once the first is killed.

Each client makes a SET and a GET every 0.2 s, and tries again after an error. The gateway that it uses is killed,
and the client has 20 s to succeed again. The control kills the gateway that it doesn't use. With `--cut-off`, the
gateway lives but loses its links to all servers. It needs PHP with phpredis, ruby-redis, redis-py and nft. With
`--node`, it also runs the Node packages `ioredis`, `redis` and `redis-4` (an alias of redis@4), which must be in
NODE_PATH. `--without-php` leaves phpredis out.
"""

import os
import subprocess
import sys
import threading
import time

import rig
from case_rig import CONTROL, main

LOOP = """c.on('error', () => {}); (async () => { if (!c.status) await c.connect(); for (let i = 0; ; i++) {
  try { await c.set(k, `${i}`); console.log(await c.get(k) == i ? 'ok' : 'wrong') } catch (e) { console.log(e.message) }
  await new Promise(go => setTimeout(go, 200)) } })()"""
NODES = (
    "const [k, ...ports] = process.argv.slice(1), nodes = ports.map(port => ({host: '127.0.0.1', port: +port})), c = "
)
ROOTS = ".createCluster({rootNodes: nodes.map(socket => ({socket}))}); "
CLIENTS = {
    "phpredis": [
        "php",
        "-r",
        """$c = new RedisCluster(null, ["127.0.0.1:$argv[2]", "127.0.0.1:$argv[3]"]);
        for ($i = 0; ; $i++) {
        try { echo $c->set($argv[1], "$i") && $c->get($argv[1]) === "$i" ? "ok" : "false", "\\n"; }
        catch (Exception $e) { echo $e->getMessage(), "\\n"; } usleep(200000); }""",
    ],
    "redis-rb": [
        "ruby",
        "-e",
        """require 'redis'; $stdout.sync = true; k = ARGV.shift
        c = Redis.new(cluster: ARGV.map { |port| "redis://127.0.0.1:#{port}" })
        0.step { |i| begin; c.set(k, i); puts c.get(k) == i.to_s ? 'ok' : 'wrong'
        rescue => e; puts e.class; end; sleep 0.2 }""",
    ],
    "redis-py": [
        sys.executable,
        "-u",
        "-c",
        """import itertools, sys, time
from redis.cluster import ClusterNode, RedisCluster
k, c = sys.argv[1], RedisCluster(startup_nodes=[ClusterNode("127.0.0.1", int(port)) for port in sys.argv[2:]])
for i in itertools.count():
    try: print("ok" if c.set(k, i) and int(c.get(k)) == i else "wrong")
    except Exception as error: print(error)
    time.sleep(0.2)""",
    ],
}
if "--without-php" in sys.argv:
    del CLIENTS["phpredis"]
if "--node" in sys.argv:
    CLIENTS["ioredis"] = ["node", "-e", NODES + "new (require('ioredis').Cluster)(nodes); " + LOOP]
    CLIENTS["node-redis"] = ["node", "-e", NODES + "require('redis')" + ROOTS + LOOP]
    CLIENTS["node-redis-4"] = ["node", "-e", NODES + "require('redis-4')" + ROOTS + LOOP]


def commands(gateway):
    return int(gateway("INFO", "stats").decode().split("total_commands_processed:")[1].split()[0])


def case(cluster):
    cluster.found(3)
    pairs, lines, programs = {}, {}, []
    for name in CLIENTS:
        pairs[name] = {}
        for _ in range(2):
            # Each gateway runs in a group of its own, by which its packets can be told apart.
            os.setegid(5000 + cluster.gateways + 1)
            gateway = cluster.gateway(range(3), "--cluster-mode")
            pairs[name][cluster.gateways] = gateway
            os.setegid(0)
    time.sleep(8)
    for name, pair in pairs.items():
        words = [*CLIENTS[name], name, *(str(it.port) for it in pair.values())]
        programs.append(subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
        lines[name] = []

        def collect(out, into):
            return [into.append((time.monotonic(), line.strip())) for line in out]

        threading.Thread(target=collect, args=(programs[-1].stdout, lines[name]), daemon=True).start()
    assert rig.within(30, lambda: all(sum(it[1] == "ok" for it in got) > 20 for got in lines.values())), lines
    for pair in pairs.values():
        victim = (min if CONTROL else max)(pair, key=lambda number: commands(pair[number]))
        if "--cut-off" in sys.argv:
            rule = f"meta skgid {5000 + victim} tcp dport {rig.BASE_PORT}-{rig.BASE_PORT + 5} drop"
            table = f"table ip cut{victim} {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}"
            subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
        else:
            cluster.stop(f"gateway-{victim}")
    failed_at = time.monotonic()
    time.sleep(20)
    seen, stuck = {}, []
    for name, got in lines.items():
        later = [it for it in got if it[0] > failed_at + 0.5]
        first = next((at for at, line in later if line == "ok"), None)
        stuck += [name] * (first is None)
        last = f"{len(later)} errors, the last {later[-1][1][:70]!r}" if later else "it hangs"
        seen[name] = f"served after {first - failed_at:.1f} s" if first else f"never served again: {last}"
    for program in programs:
        program.kill()
    return stuck, str(seen)


main(case)

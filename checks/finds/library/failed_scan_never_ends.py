#!/usr/bin/env python3
"""Outside database 0, a scan that needs a dead cell never fails: Ruby's client and redis-cli ask again for ever.

Two servers of one cell are killed. The control does the same in database 0, where the scans raise. It needs
ruby-redis and redis-cli.
"""

import subprocess
import time

import rig
from case_rig import CONTROL, main

DATABASE = 0 if CONTROL else 1
RUBY = f"require 'redis'; r = Redis.new(host: '127.0.0.1', port: ARGV[0].to_i, db: {DATABASE}); "


def case(cluster):
    client = cluster.found(9)
    client("SELECT", DATABASE)
    key = client.keys_of(1, 1, 3)[0]
    assert client("HSET", key, "tea", 1, "pot", 2) == 2
    cluster.stop(*rig.roles(client, 1)[:2])

    def count():
        return int(client("INFO", "stats").decode().split("total_commands_processed:")[1].split()[0])

    before, port = count(), str(client.port)
    programs = {
        "hgetall": ["ruby", "-e", RUBY + f"p r.hgetall('{key}')", port],
        "hscan_each": ["ruby", "-e", RUBY + f"p r.hscan_each('{key}').to_a", port],
        "scan_each": ["ruby", "-e", RUBY + "p r.scan_each.to_a", port],
        "redis-cli --scan": ["redis-cli", "-p", port, "-n", str(DATABASE), "--scan"],
    }
    running = {
        name: subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        for name, words in programs.items()
    }
    began, seen = time.monotonic(), {}
    while running and time.monotonic() - began < 30:
        time.sleep(0.1)
        for name in [name for name, it in running.items() if it.poll() is not None]:
            program = running.pop(name)
            assert name != "hgetall" or b"UNAVAILABLE" in program.stderr.read()
            seen[name] = f"{'failed' if program.returncode else 'ended'} after {time.monotonic() - began:.1f} s"
    for name, program in running.items():
        program.kill()
        seen[name] = "no error and no end after 30 s"
    return running, f"{seen}; the gateway answered {count() - before} commands meanwhile"


main(case)

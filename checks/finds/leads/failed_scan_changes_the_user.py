#!/usr/bin/env python3
"""A failed scan closes a Ruby client's connection. It comes back as `default`, or in another database, and writes
there.

One client has logged in by `auth` as a user who may only read. One has left database 1 for 0 by a plain SELECT. A
cell is paused during one command of each. In the control that is a GET, which gets its error. It needs ruby-redis.
"""

import signal
import subprocess
import time

import rig
from case_rig import CONTROL, ended, main, ok, spawn

RUBY = r"""
require 'redis'
STDOUT.sync = true
def try; yield; rescue Redis::BaseError => error; error.message[0, 30]; end
reader, mover = [0, 1].map { |db| Redis.new(host: '127.0.0.1', port: ARGV[0].to_i, db: db) }
reader.auth('reader', 'secret')
mover.call('select', 0)
puts 'ready'; STDIN.gets
p [reader, mover].map { |it| Thread.new { try { it.call(*ARGV[1..]) } } }.map(&:value); STDIN.gets
p [try { reader.set('by-reader', 1) }, try { mover.set('by-mover', 1) }]
"""


def case(cluster):
    client = cluster.found(6)
    ok(client, *["ACL", "SETUSER", "reader", "on", ">secret", "~*", "+@read"])
    command = ("get", client.keys_of(1, 1, 2)[0]) if CONTROL else ("scan", 0, "count", 1000)
    ruby = spawn("ruby", "-e", RUBY, client.port, *command, stdin=subprocess.PIPE)
    cell, seen = [cluster.processes[it] for it in rig.roles(client, 1)[:2]], []
    for how, seconds in (signal.SIGSTOP, 0), (signal.SIGCONT, 4):
        seen.append(ruby.stdout.readline().strip())
        for server in cell:
            server.send_signal(how)
        time.sleep(seconds)
        print(file=ruby.stdin, flush=True)
    assert ended(ruby)[0] == 0
    by_reader, _, misplaced = client.pipeline([["EXISTS", "by-reader"], ["SELECT", 1], ["EXISTS", "by-mover"]])
    return 1 in (
        by_reader,
        misplaced,
    ), f"after {seen[1]}, the reader wrote {by_reader} keys, and {misplaced} went to the wrong database"


main(case)

#!/usr/bin/env python3
"""Sends the same random commands to Huddle and to Redis while items move, and compares every reply.

Usage: PYTHONPATH=scripts .ci/stock/differential.py PROGRAM [--commands 1000000] [--seed 1] [--redis PROGRAM]

The commands come in pipelines, in RESP2 and RESP3, over three databases, with transactions, watches, scripts
and bad arguments. Replies must be equal, error texts included, but for an order that Redis doesn't promise
and a time to live that has been running. The commands avoid the last digits of a float sum, random choices,
and the differences that docs/gateway.md and docs/scripts.md declare. Expiries are either past or far off, so no reply depends on when it was made.
"""

import argparse
import contextlib
import hashlib
import os
import random
import socket
import subprocess
import tempfile
import threading
import time

from differential_collections import bulk, draw
from differential_scripts import ON_KEY, ON_KEYS, PURE, WRAPPERS
from lab import Huddle, wait_until

# The release that a gateway says it is. `install` puts it there.
REDIS = "target/stock/servers/announced/bin/redis-server"
SERVERS = 9
DATABASES = [0, 1, 15]
KEYS = [b"key:%d" % number for number in range(600)] + [b"", b"\xff\x01key:1", b"a b\r\n", b"k" * 480]
FIELDS = ["a", "b", "c", "count", "", b"\x00\xff"]
INTEGERS = [0, 1, -1, 2, 7, -30, 10**15, 2**63 - 1, -(2**63)]
NOT_INTEGERS = ["", "x", "01", "+1", "-0", " 1", "1.5", 2**63]
FLOATS = ["1", "0.5", "-2.25", "1e2", "inf", "nan", "x", " 1"]
# Nothing moves these, since a move aborts a watched transaction.
WATCHED_KEYS = [b"watched:%d" % number for number in range(3)]
# Huddle drops a script that fails on an unknown command. The others give an order or a time that may differ.
NOT_IN_SCRIPTS = ("NOSUCH", "TTL", "EXPIRETIME", "HKEYS", "HVALS", "HGETALL", "SCAN", "SMEMBERS", "SPOP", "SRANDMEMBER",
                  "SINTER", "SUNION", "SDIFF")
YEAR_2100 = 4_102_444_800
# Redis and Huddle are sent each pipeline at different moments, so a relative expiry differs a little.
# The times that can be chosen lie much further apart than that, and than the whole run.
TIMES_APART_SECONDS = 10**6


class Commands:
    """Makes random commands. Each is a list of words."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.keys = KEYS
        self.share_of_collections = 0

    def pick(self, *choices):
        return self.random.choice(choices)

    def some(self, make, most=4):
        return [make() for _ in range(self.random.randint(1, most))]

    def key(self):
        return self.random.choice(self.keys)

    def field(self):
        return self.random.choice(FIELDS)

    def integer(self):
        return self.random.choice(INTEGERS if self.random.random() < 0.9 else NOT_INTEGERS)

    def value(self):
        length = self.pick(0, 3, 20, 20, 1500)
        return self.pick(self.integer(), self.random.randrange(100), b"v" + self.random.randbytes(length))

    def time(self, unit):
        if self.random.random() < 0.15:
            return self.pick(0, -1, "x", 2**63 - 1, -(2**63))
        seconds = self.random.randint(1, 4) * TIMES_APART_SECONDS + (YEAR_2100 if unit.endswith("AT") else 0)
        return seconds * (1000 if unit.startswith("P") else 1)

    def lifetime(self):
        unit = self.pick("EX", "PX", "EXAT", "PXAT", "KEEPTTL", "PERSIST")
        return [unit] if len(unit) > 4 else [unit, self.time(unit)]

    def options(self, *makers):
        return [word for _ in range(self.pick(0, 0, 1, 1, 2, 3)) for word in self.pick(*makers)()]

    def expire(self):
        name = self.pick("EXPIRE", "PEXPIRE", "EXPIREAT", "PEXPIREAT")
        # Whether one relative time is later than an equal one depends on the millisecond.
        words = ["NX", "XX", "ZZ"] + (["GT", "LT"] if name.endswith("AT") else [])
        return [name, self.key(), self.time(name), *self.options(lambda: [self.pick(*words)])]

    def add_float(self):
        """Starts from a small number, since Redis's long doubles differ from one processor to another."""
        key, field, start, by = self.key(), self.field(), self.pick(*FLOATS), self.pick(*FLOATS)
        if self.random.random() < 0.5:
            return [["SET", key, start, "KEEPTTL"], ["INCRBYFLOAT", key, by]]
        return [["HSET", key, field, start], ["HINCRBYFLOAT", key, field, by]]

    def one(self):
        key, field, pick = self.key(), self.field(), self.pick
        pairs = lambda first: [word for _ in range(pick(1, 2, 4)) for word in (first(), self.value())]
        command = pick(
            lambda: ["GET", key],
            lambda: ["SET", key, self.value(), *self.options(self.lifetime, lambda: [pick("NX", "XX", "GET")])],
            lambda: [pick("MGET", "EXISTS", "TOUCH"), *self.some(self.key, 8)],
            lambda: [pick("DEL", "UNLINK"), *self.some(self.key, 3)],
            lambda: [pick("MSET", "MSETNX"), *pairs(self.key)],
            lambda: pick([pick("RENAME", "RENAMENX"), key, self.key()], ["SMOVE", key, self.key(), field]),
            lambda: ["COPY", key, self.key(), *self.options(lambda: ["REPLACE"], lambda: ["DB", pick(*DATABASES, 16, "x")])],
            lambda: ["HRANDFIELD", key, *pick([0], ["x"], [1, "x"], [-(2**63)], [2**62, "WITHVALUES"])],
            lambda: [pick("SETNX", "GETSET", "APPEND"), key, self.value()],
            lambda: pick(["SETEX", key, self.time("EX"), "v"], ["PSETEX", key, self.time("PX"), "v"]),
            lambda: ["GETEX", key, *self.options(self.lifetime)],
            lambda: [pick("GETDEL", "PERSIST", "STRLEN", "TYPE", "INCR", "DECR"), key],
            lambda: [pick("INCRBY", "DECRBY"), key, self.integer()],
            lambda: pick(["GETRANGE", key, self.integer(), self.integer()],
                         ["SETRANGE", key, pick(0, 2, 50, -1, "x"), self.value()]),
            self.expire,
            lambda: [pick("TTL", "PTTL", "EXPIRETIME", "PEXPIRETIME"), key],
            lambda: [pick("HSET", "HSET", "HMSET"), key, *pairs(self.field)],
            lambda: pick(["HSETNX", key, field, self.value()], ["HINCRBY", key, field, self.integer()]),
            lambda: [pick("HGET", "HEXISTS", "HSTRLEN"), key, field],
            lambda: [pick("HMGET", "HDEL"), key, *self.some(self.field)],
            lambda: [pick("HGETALL", "HKEYS", "HVALS", "HLEN"), key],
            lambda: ["HSCAN", key, pick(0, 0, "x"), "COUNT", pick(10**6, 10**6, 0), "MATCH", pick("*", "c*", "[ab]")],
            lambda: [pick("SADD", "SADD", "SREM", "SMISMEMBER"), key, *self.some(self.field)],
            lambda: pick([pick("SMEMBERS", "SCARD"), key], ["SISMEMBER", key, field]),
            lambda: pick(["SPOP", key, pick(0, 10**6, -1, "x")], ["SRANDMEMBER", key, pick(0, 10**6, "x")]),
            lambda: ["SSCAN", key, pick(0, 0, "x"), "COUNT", pick(10**6, 10**6, 0), "MATCH", pick("*", "c*", "[ab]")],
        )()
        if self.random.random() < self.share_of_collections:
            command = draw(self.random, self.key)
        if self.random.random() < 0.01:
            return pick(command[:1], ["NOSUCH", "a"], [command[0].lower(), *command[1:]], [*command, "extra"])
        return command

    def on_one_key(self, key, unwanted=()):
        """A command that names no other key."""
        others, self.keys = self.keys, [key]
        command = self.one()
        while command[0].upper().endswith(unwanted) or command[-1] == "extra":
            command = self.one()
        self.keys = others
        return command

    def script(self):
        key, pick = self.key(), self.pick
        text, arguments = pick(
            lambda: (pick(*WRAPPERS), self.on_one_key(key, NOT_IN_SCRIPTS)),
            lambda: (pick(*WRAPPERS), self.on_one_key(self.key(), NOT_IN_SCRIPTS)),
            lambda: (pick(*ON_KEYS), self.some(self.key, 5)),
            lambda: (pick(*ON_KEY), [self.value(), self.integer(), self.field()]),
            lambda: (pick(*PURE), [self.value(), self.integer()]),
        )()
        digest = hashlib.sha1(text.encode()).hexdigest()
        commands = pick(
            [[pick("EVAL", "EVAL", "EVAL_RO"), text, pick(1, 1, 1, 1, 1, -1, 99, "x"), key, *arguments]],
            [[pick("EVALSHA", "EVALSHA_RO"), pick(digest, digest.upper()), 1, key, *arguments]],
            [["SCRIPT", "LOAD", text], ["EVALSHA", digest, 1, key, *arguments]],
            [["MULTI"], self.one(), ["EVAL", text, 1, key, *arguments], self.one(), ["PING"], ["EXEC"]],
            [pick(*[["SCRIPT", "EXISTS", digest, "x"]] * 20, ["SCRIPT", "FLUSH"], ["SCRIPT", "KILL"])],
        )
        # Huddle caches the script beside a command that it lacks, since Redis might have run both.
        return commands + [["SCRIPT", "LOAD", text]] * (["NOSUCH", "a"] in commands)

    def watched(self):
        """Between WATCH and MULTI come no writes that leave the key as it was, which Redis counts and Huddle doesn't."""
        key, pick = self.pick(*WATCHED_KEYS), self.pick
        meanwhile = pick([], [], [["GET", key]], [["SET", key, 1]], [["DEL", key]], [["SADD", key, "a"]], [["PERSIST", key]],
                         [["HSET", key, "a", 1], ["DEL", key]], [["SETNX", key, 2], ["WATCH", key]], [["INCR", key], ["UNWATCH"]],
                         [["EVAL", WRAPPERS[0], 1, key, pick("GET", "INCR", "DEL"), key]])
        inside = [self.on_one_key(key) for _ in range(pick(0, 1, 1, 3))] + pick(*[[]] * 20, [["WATCH", key]])
        return [["WATCH", key], *meanwhile, ["MULTI"], *inside, [pick("EXEC", "EXEC", "EXEC", "DISCARD")]]

    def group(self):
        chance = self.random.random()
        if chance < 0.02:
            inside = self.some(self.one, 6)
            return [["MULTI"], *inside, [self.pick("EXEC", "EXEC", "EXEC", "DISCARD")]]
        if chance < 0.04:
            return self.add_float()
        if chance < 0.0405:
            return [self.pick(["DBSIZE"], ["KEYS", self.pick("*", "key:1?", "*[3-5]")], ["EXEC"])]
        if chance < 0.04052:
            return [[self.pick("FLUSHDB", "FLUSHDB", "FLUSHALL")]]
        if chance < 0.09:
            return self.script()
        if chance < 0.095:
            return self.watched()
        return [self.one()]

    def pipeline(self):
        """Some pipelines keep to a few keys, so that their commands depend on each other."""
        length, key_count = self.pick((1, 600), (30, 3), (200, 40), (1000, 600), (1000, 600))
        self.keys = self.random.sample(KEYS, key_count)
        self.share_of_collections = self.pick(0, 0, 0.3, 0.3, 0.98)
        start = [["SELECT", self.pick(*DATABASES)]]
        if self.share_of_collections > 0.5:
            self.keys, length = self.keys[:40], min(length, 300)
            start += [command for key in self.keys[:8] for command in bulk(self.random, key)]
        return start + [command for _ in range(length) for command in self.group()]


class Connection:
    """Replies are as they were sent: (marker, bytes), or (marker, list of replies)."""

    def __init__(self, address, protocol=2):
        self.socket = socket.socket(socket.AF_UNIX if isinstance(address, str) else socket.AF_INET)
        self.socket.settimeout(120)
        self.socket.connect(address)
        self.replies = self.socket.makefile("rb")
        self.call("HELLO", protocol)

    def call(self, *words):
        self.socket.sendall(encode([words]))
        return self.read()

    def read(self):
        line = self.replies.readline()
        marker, rest = line[:1], line[1:-2]
        if marker == b"$" and rest != b"-1":
            return marker, self.replies.read(int(rest) + 2)[:-2]
        if marker in (b"*", b"%", b"~") and rest != b"-1":
            return marker, [self.read() for _ in range(int(rest) * (2 if marker == b"%" else 1))]
        assert line, "the connection was closed"
        return marker, rest


def encode(commands):
    parts = []
    for command in commands:
        parts.append(b"*%d\r\n" % len(command))
        for word in command:
            raw = word if isinstance(word, bytes) else str(word).encode()
            parts.append(b"$%d\r\n%s\r\n" % (len(raw), raw))
    return b"".join(parts)


def comparable(command, reply, queued):
    """`reply`, without what may rightly differ. `queued` are the commands since the last MULTI."""
    name, (marker, body) = command[0].upper(), reply
    if marker == b":" and name.endswith(("TTL", "EXPIRETIME")) and int(body) > 0:
        seconds = int(body) // (1000 if name.startswith("P") else 1)
        is_exact = name.endswith("TIME") and seconds > YEAR_2100
        return reply if is_exact else (marker, int(body) if seconds == 0 else ("about", seconds))
    if not isinstance(body, list):
        return reply
    if name == "EXEC" and len(body) == len(queued):
        return marker, [comparable(*pair, []) for pair in zip(queued, body, strict=True)]
    if name in ("KEYS", "HKEYS", "HVALS", "SMEMBERS", "SPOP", "SRANDMEMBER", "SINTER", "SUNION", "SDIFF"):
        return marker, sorted(body)
    if name == "HGETALL":
        return marker, sorted(zip(body[::2], body[1::2], strict=True))
    if name == "SSCAN":
        return marker, [body[0], comparable(["KEYS"], body[1], [])]
    if name == "HSCAN":
        return marker, [body[0], comparable(["HGETALL"], body[1], [])]
    return reply


def agree(ours, theirs):
    if ours == theirs or type(ours) is not type(theirs) or not isinstance(ours, (list, tuple)):
        return ours == theirs
    if ours[:1] == theirs[:1] == ("about",):
        return abs(ours[1] - theirs[1]) <= 120
    return len(ours) == len(theirs) and all(map(agree, ours, theirs))


def compare(pipeline, huddle, redis):
    request, queued = encode(pipeline), []
    huddle.socket.sendall(request)
    redis.socket.sendall(request)
    for position, command in enumerate(pipeline):
        ours, theirs = huddle.read(), redis.read()
        if ours != theirs and not agree(comparable(command, ours, queued), comparable(command, theirs, queued)):
            keys = command[1:2] or [word for each in queued for word in each[1:2]]
            before = [each for each in pipeline[:position] if any(key in each for key in keys)][-8:]
            shown = queued if command == ["EXEC"] else command
            raise AssertionError(f"{shown}\nHuddle: {ours}\nRedis:  {theirs}\nafter:  {before}"[:4000])
        queued = [] if command == ["MULTI"] else [*queued[-9:], command]


def move_items(address, seed, done):
    chance, connection = random.Random(seed), Connection(address)
    while not done.wait(0.01):
        connection.call("SELECT", chance.choice(DATABASES))
        connection.call("HUDDLE.MOVE", chance.randrange(SERVERS // 3), *chance.sample(KEYS, 100))


@contextlib.contextmanager
def redis_server(program):
    with tempfile.TemporaryDirectory() as folder:
        path = os.path.join(folder, "socket")
        options = ["--port", "0", "--unixsocket", path, "--save", "", "--dir", folder]
        with subprocess.Popen([program, *options], stdout=subprocess.DEVNULL) as process:
            try:
                with socket.socket(socket.AF_UNIX) as probe:
                    wait_until(lambda: probe.connect_ex(path) == 0, "Redis to listen")
                yield path
            finally:
                process.terminate()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("--commands", type=int, default=1_000_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--redis", default=REDIS)
    args = parser.parse_args()
    # A slow machine must not turn into errors that Redis doesn't give.
    options = "--move-budget", 10_000_000, "--gateway-arg=--deadline-ms=60000"
    with Huddle(args.program, SERVERS, *options) as cluster, redis_server(args.redis) as path:
        address = "127.0.0.1", int(cluster.gateways[0]["address"].split(":")[1])
        pairs = [(Connection(address, protocol), Connection(path, protocol)) for protocol in (2, 3)]
        commands, done, sent, started = Commands(args.seed), threading.Event(), 0, time.monotonic()
        mover = threading.Thread(target=move_items, args=(address, args.seed, done))
        mover.start()
        try:
            while sent < args.commands:
                pipeline = commands.pipeline()
                compare(pipeline, *commands.pick(*pairs))
                sent += len(pipeline)
        finally:
            done.set()
            mover.join()
        moves = cluster.status()["moves"]
    print(f"{sent} replies agreed, while {moves} items moved, in {time.monotonic() - started:.0f} s")
    assert moves >= sent / 1000, "too few items moved for this to be a test of moves"


if __name__ == "__main__":
    main()

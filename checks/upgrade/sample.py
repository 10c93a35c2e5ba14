"""What the fixtures hold: every kind of write, on every kind of key."""

import shlex
import time
from dataclasses import dataclass
from typing import Any

from harness.client import GatewayError, TextClient
from local_cluster import Cluster

# In the year 2100.
FAR_MILLIS = 4_102_444_800_000
CENTURY_SECONDS = 3_153_600_000
# Longer than every short life below.
EXPIRY_WAIT_SECONDS = 0.45
ODD_KEYS = ["{tag}:a", "{tag}:b", "a{}b", "{{x}}", "}{", "\xff\x01a", '\0 \r\n"', "k" * 400]
DATABASES = [0, 3, 15]
FLUSHED_DATABASE = 7
READS = {
    "string": "MGET",
    "hash": "HGETALL",
    "set": "SMEMBERS",
    "list": "LRANGE 0 -1",
    "zset": "ZRANGE 0 -1 WITHSCORES",
}
# Enough elements for a collection to be stored in several pieces.
MANY = " ".join(map(str, range(720)))


@dataclass(frozen=True)
class Case:
    """Commands on the keys `@` and `@2`, with "; " between them.

    `wait` lets short lives end, and `other` is a second client.
    """

    name: str
    setup: str
    change: str
    since: str = "0.3"


def script(text: str) -> str:
    return f'EVAL "{text}" 1 @'


CASES = [
    Case("set", "SET @ old", "SET @ new"),
    Case("empty", "", "SET @ ''"),
    Case("set-nx", "SET @ old", "SET @ new NX; SETNX @ newer"),
    Case("set-nx-absent", "", "SETNX @ new"),
    Case("set-xx", "SET @ old", "SET @ new XX GET"),
    Case("set-xx-absent", "", "SET @ new XX"),
    Case("set-keepttl", f"SET @ old PXAT {FAR_MILLIS}", "SET @ new KEEPTTL"),
    Case("set-clears-expiry", f"SET @ old PXAT {FAR_MILLIS}", "SET @ new"),
    Case("set-over-hash", "HSET @ f v", "SET @ new"),
    Case("setex", "", f"SETEX @ {CENTURY_SECONDS} v"),
    Case("getset", "SET @ old", "GETSET @ new"),
    Case("getdel", "SET @ old", "GETDEL @"),
    Case("getex", "SET @ old", f"GETEX @ PXAT {FAR_MILLIS}"),
    Case("getex-persist", f"SET @ old PXAT {FAR_MILLIS}", "GETEX @ PERSIST"),
    Case("del", "SET @ old", "DEL @"),
    Case("unlink", "HSET @ f v", "UNLINK @"),
    Case("del-and-set", "SET @ old", "DEL @; APPEND @ new"),
    Case("append", "SET @ a", "APPEND @ b; APPEND @ c"),
    Case("setrange", "SET @ abc", "SETRANGE @ 6 xyz"),
    Case("large", "SETRANGE @ 70000 a", "SETRANGE @ 100000 z"),
    Case("counter", "SET @ 10", "INCR @; INCRBY @ 40; DECR @; DECRBY @ 8"),
    Case("float", "SET @ 10.5", "INCRBYFLOAT @ 0.1; INCRBYFLOAT @ 5e-3"),
    Case("refused", "SET @ 9223372036854775807", "INCR @; HSET @ f v; INCRBYFLOAT @ inf"),
    Case("hash", "HSET @ a 1 b 2 c 3", "HSET @ a 9 d 4; HMSET @ e ''; HDEL @ b; HSETNX @ c 0; HSETNX @ f 6"),
    Case("hash-counters", "HSET @ n 1 x 0.5 s text", "HINCRBY @ n 41; HINCRBYFLOAT @ x 0.25; HINCRBY @ s 1"),
    Case("hash-emptied", "HSET @ a 1", "HDEL @ a"),
    Case("hash-expiry", "HSET @ a 1", f"PEXPIREAT @ {FAR_MILLIS}; HSET @ b 2"),
    Case("expire", "SET @ v", f"EXPIRE @ {CENTURY_SECONDS} NX; EXPIRE @ 1 GT; PEXPIRE @ 1 NX"),
    Case("expire-in-the-past", "SET @ v", "EXPIREAT @ 1"),
    Case("persist", f"SET @ v PXAT {FAR_MILLIS}", "PERSIST @"),
    Case("expired", "SET @ v", "PEXPIRE @ 20; wait"),
    Case("saved-from-expiry", "", "PSETEX @ 400 v; APPEND @ w; PERSIST @"),
    Case("written-after-expiry", "", "SET @ 5 PX 20; wait; INCR @"),
    Case("multi", "SET @ 1", "MULTI; INCR @; HSET @ f v; APPEND @ 0; GET @; EXEC", "0.4"),
    Case("multi-expiry", "", f"MULTI; HSET @ f v; PEXPIREAT @ {FAR_MILLIS}; EXEC", "0.4"),
    Case("multi-too-large", "SET @ v", "MULTI; APPEND @ w; SETRANGE @ 20000000 x; EXEC", "0.4"),
    Case("members", "SADD @ a b c 1 2", "SADD @ d a; SREM @ b z", "0.4"),
    Case("members-emptied", "SADD @ a", "SREM @ a", "0.4"),
    Case("members-popped", f"SADD @ {' '.join(map(str, range(40)))}", "SPOP @; SPOP @ 15", "0.4"),
    Case("members-expiry", "SADD @ a", f"PEXPIREAT @ {FAR_MILLIS}; SADD @ b", "0.4"),
    Case("watched", "SET @ 1", "WATCH @; MULTI; INCR @; EXEC", "0.4"),
    Case("watched-absent", "", "WATCH @; MULTI; SET @ new; EXEC", "0.4"),
    Case("watched-delete", "SET @ 1", "WATCH @; MULTI; DEL @; EXEC", "0.4"),
    Case("watch-broken", "SET @ 1", "WATCH @; other SET @ 1; MULTI; INCR @; EXEC", "0.4"),
    Case("watch-broken-absent", "", "WATCH @; other SET @ 1; other DEL @; MULTI; SET @ 2; EXEC", "0.4"),
    Case("script", "SET @ 1", script("return redis.call('INCRBY', KEYS[1], redis.call('GET', KEYS[1]))"), "0.4"),
    Case("script-creates", "", script("redis.call('HSET', KEYS[1], 'f', 'v')"), "0.4"),
    Case("script-deletes", "SADD @ a", script("redis.call('DEL', KEYS[1])"), "0.4"),
    Case("script-lifetime", "", script(f"redis.call('SET', KEYS[1], 'v', 'EX', {CENTURY_SECONDS})"), "0.4"),
    Case("script-time", "SET @ 0", script("redis.call('SET', KEYS[1], redis.call('TIME')[1])"), "0.4"),
    Case("script-only-time", "SET @ 0", script("return {redis.call('GET', KEYS[1]), redis.call('TIME')}"), "0.4"),
    Case("list", "RPUSH @ a b c d e", "LPUSH @ z; RPOP @; LSET @ 1 y; LINSERT @ AFTER b x; LREM @ 1 c", "0.6"),
    Case("list-trimmed", "RPUSH @ a b c d", "LTRIM @ 1 2; RPUSHX @ e; LPUSHX @2 e; LMPOP 1 @ LEFT", "0.6"),
    Case("list-moved", "RPUSH @ a b c", "LMOVE @ @2 LEFT RIGHT; RPOPLPUSH @ @", "0.6"),
    Case("list-long", f"RPUSH @ {MANY}", "LSET @ 700 x; LPOP @ 3; RPUSH @ z", "0.6"),
    Case("sorted", "ZADD @ 1 a 2 b 3 c -inf d", "ZADD @ GT 0 a 5 b; ZINCRBY @ 0.1 c; ZREM @ d", "0.6"),
    Case("sorted-popped", "ZADD @ 1 a 2 b 3 c 4 d", "ZPOPMIN @; ZPOPMAX @; ZMPOP 1 @ MIN", "0.6"),
    Case("sorted-long", f"ZADD @ {MANY}", "ZREMRANGEBYRANK @ 0 9; ZREMRANGEBYSCORE @ 500 600", "0.6"),
    Case("sorted-stored", "ZADD @ 1 a 2 b", "ZRANGESTORE @2 @ 0 0; ZUNIONSTORE @ 2 @ @2", "0.6"),
    Case("members-long", f"SADD @ {MANY}", "SREM @ 7; SMOVE @ @2 8", "0.6"),
    Case("members-stored", "SADD @ a b; SADD @2 b c", "SINTERSTORE @2 @ @2; SDIFFSTORE @ @ @2", "0.6"),
    Case("hash-long", f"HSET @ {MANY}", "HDEL @ 0; HINCRBY @ 2 1", "0.6"),
    Case("bits", "SETBIT @ 9 1", "SETBIT @ 100 1; BITFIELD @ INCRBY u8 0 7; BITOP NOT @2 @", "0.6"),
    Case("counted", "PFADD @ a b c", "PFADD @2 c d; PFMERGE @ @2", "0.6"),
    Case("renamed", f"SET @ v PXAT {FAR_MILLIS}", "RENAME @ @2", "0.6"),
    Case("copied", "HSET @ f v", "COPY @ @2; RENAMENX @ @2", "0.6"),
    Case("set-ifeq", "SET @ old", "SET @ new IFEQ old; SET @ newer IFEQ old", "0.6"),
    Case("msetnx", "SET @ old", "MSETNX @ new @2 new", "0.6"),
    Case("setex-refused", "SET @ old", "MULTI; SETEX @ 0 new; SET @2 new; EXEC", "0.6"),
    Case("transfer", "MSET @ 10 @2 0", "MULTI; DECRBY @ 3; INCRBY @2 3; EXEC", "0.6"),
]


class Sample:
    """Remembers every key that it has named, to say which of them are absent."""

    def __init__(self, cluster: Cluster, release: str) -> None:
        self.cluster = cluster
        self.cases = [case for case in CASES if float(case.since) <= float(release)]
        self.named: set[tuple[int, str]] = set()

    def set_up(self, prefix: str) -> None:
        self.run([(f"{prefix}:{case.name}", case.setup) for case in self.cases])
        for database in [*DATABASES, FLUSHED_DATABASE]:
            self.write(database, "MSET", [prefix + key for key in [*ODD_KEYS, ":gone"]], f"old {database}")

    def change(self, *prefixes: str) -> None:
        """Only what follows a `wait` comes late, so that all of it fits between two checkpoints."""
        halves = [
            (f"{prefix}:{case.name}", case.change.partition("wait")) for prefix in prefixes for case in self.cases
        ]
        self.run([(key, early) for key, (early, _, _) in halves])
        for database in DATABASES:
            self.write(database, "MSET", [prefix + key for prefix in prefixes for key in ODD_KEYS[::2]], "\0\xfe")
            self.write(database, "DEL", [f"{prefix}:gone" for prefix in prefixes])
        self.cluster.call("FLUSHDB", database=FLUSHED_DATABASE)
        time.sleep(EXPIRY_WAIT_SECONDS)
        self.run([(key, late) for key, (_, _, late) in halves])

    def write(self, database: int, command: str, keys: list[str], *value: str) -> None:
        self.named.update((database, key) for key in keys)
        self.cluster.call(command, *(word for key in keys for word in (key, *value)), database=database)

    def run(self, commands: list[tuple[str, str]]) -> None:
        with self.cluster.connect() as client, self.cluster.connect() as other:
            for key, text in commands:
                self.named.add((0, key))
                for words in filter(None, map(shlex.split, text.split("; "))):
                    sender, words = (other, words[1:]) if words[0] == "other" else (client, words)
                    keys = {word: key + word[1:] for word in words if word in ("@", "@2")}
                    self.named.update((0, name) for name in keys.values())
                    try:
                        sender(*(keys.get(word, word) for word in words))
                    except GatewayError:
                        # A write that fails is in the log too.
                        if not key.endswith(("refused", "hash-counters", "too-large")):
                            raise

    def read(self) -> list[dict[str, Any]]:
        """Every named key, as the program that wrote it gives it."""
        clients = {database: self.cluster.connect(database) for database in [*DATABASES, FLUSHED_DATABASE]}
        return [
            {"database": number, "key": key, **read_key(clients[number], key)} for number, key in sorted(self.named)
        ]


def read_key(client: TextClient, key: str) -> dict[str, Any]:
    kind = client("TYPE", key)
    if kind == "none":
        return {"type": kind}
    command, *options = READS[kind].split()
    reply = client(command, key, *options)
    return {"type": kind, "contents": reply, "expiry": client("PEXPIRETIME", key)}

"""Scenarios for lists, sorted sets, hashes and sets, on both sides of the 16 KiB beyond which they are kept in pages.

Each plays the faults of a scenario in scenarios.py, with these clients in place of that one's own.
"""

import glob
import itertools
import random
import subprocess
from collections.abc import Callable, Sequence
from typing import Any

import load
import scenarios
from atomic import AtomicCluster
from atomic_judge import AtomicJudge, fate
from atomic_load import Command, Rests, family, multi
from cluster import Cluster
from harness.waiting import within
from kinds_judge import (
    BOARDS,
    NAMES,
    QUEUES,
    TABLES,
    TOKEN_BYTES,
    as_appends,
    element,
    is_lost,
    judge_by_redis,
    judge_totals,
)
from record import Connection, Recorder, failed, now

LOG_SECONDS, SLOTS, REDIS_PORT = 3, len(load.generations), 23000
WHOLE: list[Command] = [("LRANGE", 0, -1), ("ZRANGE", 0, -1, "WITHSCORES"), ("HGETALL",), ("SMEMBERS",)]
TOTALS = [
    multi([*(("ZRANGE", key, 0, -1, "WITHSCORES") for key in BOARDS), *(("HGETALL", key) for key in TABLES)]),
    multi([("LRANGE", key, 0, -1) for key in QUEUES]),
]


def logs_at(moment: float) -> list[bytes]:
    turn = moment // LOG_SECONDS
    return family(b"list:%d" % turn, 3) + family(b"list:sorted%d" % turn, 2)


def read_log(key: bytes) -> Command:
    return ("ZRANGE" if b"sorted" in key else "LRANGE", key, 0, -1)


def pusher(client: Recorder, rng: random.Random, cluster: Cluster) -> Rests:
    """All of these add to the ends of the same lists and sorted sets."""

    def push(key: bytes) -> Command:
        value = element(client.unique().rjust(TOKEN_BYTES, b"_"))
        script = "local n = redis.call('ZCARD', KEYS[1]) return n + redis.call('ZADD', KEYS[1], n, ARGV[1])"
        return ("EVAL", script, 1, key, value) if b"sorted" in key else ("RPUSH", key, value)

    while True:
        steps = [rng.choice([push, push, read_log])(key) for key in rng.choices(logs_at(now()), k=rng.randint(1, 4))]
        client.pipeline(rng.choice([multi(steps), steps]))
        yield 0.03


def trader(client: Recorder, rng: random.Random, cluster: Cluster) -> Rests:
    def add(amount: int) -> Command:
        key, name = rng.choice(BOARDS + TABLES), rng.choice(NAMES)
        return ("ZINCRBY", key, amount, name) if key in BOARDS else ("HINCRBY", key, name, amount)

    while True:
        amount = rng.randint(1, 999)
        writes = [multi([add(amount), add(-amount)]), [("LMOVE", *rng.sample(QUEUES, 2), "LEFT", "RIGHT")]]
        client.pipeline(rng.choice(TOTALS if rng.random() < 0.1 else writes))
        yield 0.03


def own_key(slot: int) -> bytes:
    return b"own:%d.%d" % (slot, load.generations[slot])


def own_command(rng: random.Random, slot: int) -> Command:
    """A slot's type is its number modulo 4. The slot that differs by 4 has the same type, and the same client."""
    name, other = rng.choice(NAMES), own_key(slot ^ 4)
    names = rng.sample(NAMES, rng.choice([1, 1, 5, 40, 250]))
    place, count, score = rng.randint(-300, 300), rng.choice([1, 3, 60]), rng.randint(0, 999)
    if rng.random() < 0.01:
        rare: list[Command] = [
            ("DEL", other),
            ("COPY", own_key(slot), other, "REPLACE"),
            ("RENAME", own_key(slot), other),
        ]
        return rng.choice(rare)
    choices: list[list[Command]] = [
        [("RPUSH", *names), ("LPUSH", *names), ("LPOP", count), ("RPOP", count), ("LSET", place, name), ("LLEN",)],
        [("ZADD", *(it for name in names for it in (rng.randint(0, 999), name))), ("ZREM", *names[:40]), ("ZCARD",)],
        [("HSET", *(it for name in names for it in (name, score))), ("HDEL", *names[:90]), ("HMGET", *names[:5])],
        [("SADD", *names), ("SREM", *names[:90]), ("SMISMEMBER", *names[:5]), ("SCARD",), ("SMOVE", other, name)],
    ]
    choices[0] += [("LINSERT", "BEFORE", name, names[0]), ("LREM", rng.randint(-1, 1), name), ("LTRIM", count, 700)]
    choices[0] += [("LINDEX", place), ("LPOS", name), ("LRANGE", place, place + 9), ("LMOVE", other, "LEFT", "RIGHT")]
    choices[1] += [("ZINCRBY", score, name), ("ZPOPMIN", count), ("ZREMRANGEBYSCORE", score, score + count)]
    choices[1] += [("ZRANK", name), ("ZSCORE", name), ("ZCOUNT", score, 999), ("ZRANGE", score, score + 20, "BYSCORE")]
    choices[2] += [("HINCRBY", name, score), ("HLEN",)]
    verb, *rest = WHOLE[slot % 4] if rng.random() < 0.05 else rng.choice(choices[slot % 4])
    return (verb, own_key(slot), *rest)


def collector(client: Recorder, rng: random.Random, cluster: Cluster, slots: range) -> Rests:
    """Uses keys that nobody else writes, and at the end reads them back."""
    try:
        while True:
            chosen = rng.choices(rng.sample(slots, 2), k=rng.choice([1, 1, 3]))
            commands = [own_command(rng, slot) for slot in chosen]
            replies = client.pipeline(multi(commands) if rng.random() < 0.3 else commands)
            if any(is_lost(it) and it != "!unsent" and fate(it) == "maybe" for it in replies):
                for slot in slots:
                    load.generations[slot] += any(own_key(slot) in command for command in commands)
            if rng.random() < 0.05:
                client.switch()
            yield 0.015
    finally:
        client.pipeline([(WHOLE[slot % 4][0], own_key(slot), *WHOLE[slot % 4][1:]) for slot in slots])


def shifter(client: Recorder, rng: random.Random, cluster: Cluster) -> Rests:
    while True:
        keys = rng.choice(logs_at(now())), rng.choice(BOARDS + TABLES + QUEUES), own_key(rng.randrange(SLOTS))
        client("HUDDLE.MOVE", rng.choice(cluster.cell_numbers()), *keys)
        yield 0.1


def backer(client: Recorder, rng: random.Random, cluster: Cluster) -> Rests:
    for number in itertools.count():
        gateway = f"127.0.0.1:{cluster.gateways[-1].port}"
        cluster.tool("backup", "--gateway", gateway, "--to", f"{cluster.data}/{number}.backup")
        yield 5


class KindsCluster(AtomicCluster):
    def mixed_load(self, size: int = 200, is_new: bool = True, moves: bool = True, extras: bool = True) -> None:
        self.fill(self.client("loader", self.gateways[-1]), load.REGISTERS + load.LOUD, size)
        client = self.recorder("opener", self.gateways[-1], record="totals")
        first: list[Command] = [("ZADD", key, *(it for name in NAMES for it in (0, name))) for key in BOARDS]
        first += [("HSET", key, *(it for name in NAMES for it in (name, 0))) for key in TABLES]
        first += [("DEL", *QUEUES), ("RPUSH", QUEUES[0], *NAMES[::2]), ("RPUSH", QUEUES[1], *NAMES[1::2])]
        assert within(30, lambda: not failed(client.pipeline(multi(first))[-1])), "no first values"
        for gateway in self.gateways:
            self.run_apart(pusher, gateway, record="pushes")
            self.run_apart(trader, gateway, record="totals")
        for slots in range(SLOTS // 2), range(SLOTS // 2, SLOTS):
            self.run_apart(collector, record="own", slots=slots)
        self.run(shifter, copies=2)
        self.run(backer)

    def finish(self, keys: Sequence[bytes] = (), at_rest: bool = True) -> None:
        Cluster.finish(self, [*keys, *load.REGISTERS, *load.LOUD])
        client = self.recorder("final", self.gateways[-1], record="pushes")
        for moment in range(int(self.began) - LOG_SECONDS, int(now()) + LOG_SECONDS, LOG_SECONDS):
            read = list(map(read_log, logs_at(moment)))
            was_read = within(30, lambda read=read: not any(map(failed, client.pipeline(read))))
            assert self.expect("recovers", was_read, f"{read} fails 30 s after all servers are ready"), "unread keys"
        self.read_totals()
        if at_rest:
            self.count_owners()
        if self.tally.checks["one_owner"][1]:  # The servers have been paused, to keep their disks.
            return
        for path in glob.glob(f"{self.data}/*.backup"):
            assert within(30, lambda: self.ask("FLUSHALL") == "OK"), "couldn't flush"
            done = self.tool("restore", "--gateway", f"127.0.0.1:{self.gateways[-1].port}", "--from", path)
            self.expect("restored", not done.returncode, f"the restore of {path} failed: {done.stderr[-200:]}")
            self.read_totals()

    def read_totals(self) -> None:
        client = self.recorder("final", self.gateways[-1], record="totals")
        for read in TOTALS:
            assert within(30, lambda read=read: not failed(client.pipeline(read)[-1])), "unread keys"

    def judge(self) -> None:
        Cluster.judge(self)
        judge = AtomicJudge(self.tally, self.disturbed)
        for event in self.recorded("pushes"):
            judge.feed(as_appends(event))
        judge.finish()
        self.count("+large_logs", sum(len(element(value)) > 16 << 10 for value in judge.last_values.values()))
        for event in (it for record in ("totals", "own") for it in self.recorded(record)):
            judge.check_errors(event._replace(replies=[it if is_lost(it) else None for it in event.replies]))
        judge_totals(self.recorded("totals"), self.tally)
        words = ["redis-server", "--bind", "127.0.0.1", "--port", str(REDIS_PORT), "--save", "", "--dir", self.data]
        with subprocess.Popen(words, stdout=subprocess.PIPE) as redis:
            try:
                assert redis.stdout and any(b"Ready to accept" in line for line in redis.stdout), "Redis didn't start"
                judge_by_redis(self.recorded("own"), Connection(REDIS_PORT), self.tally)
            finally:
                redis.kill()


ALL: dict[str, tuple[type[Cluster], Callable[[Any], None]]] = {
    f"kinds_{name}": (KindsCluster, getattr(scenarios, name))
    for name in ("tangle", "reshape", "crashes", "cuts", "power")
}

"""Clients whose commands span keys and cells. Like those of load.py, each yields the seconds to rest.

Lists take unique tokens, and are judged by serial.py. Each other family of keys has a rule that every command keeps:
the accounts have one total, one of the pegs has the ring, each member is in one set, and the twins are equal.
"""

import random
import time
from collections.abc import Iterator, Sequence
from typing import Any

import load
from cluster import Cluster
from record import Recorder, failed, now, short

Command = Sequence[Any]
Rests = Iterator[float]


def family(name: bytes, count: int) -> list[bytes]:
    return [b"%s:%d" % (name, number) for number in range(count)]


ACCOUNTS, PEGS, SETS, TWINS = family(b"account", 12), family(b"peg", 6), family(b"set", 4), family(b"twin", 5)
LOUD_LISTS = family(b"list:loud", 12)
BALANCE, MEMBERS = 100, [b"0", b"1", b"2"]
LIST_SECONDS = 3

# Its arguments are pairs of a key and a token to append. An empty token reads.
STEPS = (
    "local out = {} for i = 1, #ARGV, 2 do out[#out + 1] = ARGV[i + 1] == '' and (redis.call('GET', ARGV[i]) or '') "
    "or redis.call('APPEND', ARGV[i], ARGV[i + 1]) end return out"
)
TRANSFER = (
    "local a, b = redis.call('GET', KEYS[1]), redis.call('GET', KEYS[2]) "
    "return redis.call('MSET', KEYS[1], a - ARGV[1], KEYS[2], b + ARGV[1])"
)


def lists_at(moment: float) -> list[bytes]:
    """The lists keep changing, so that they stay short, and so that transactions also meet absent keys."""
    return family(b"list:%d" % (moment // LIST_SECONDS), 10)


def multi(commands: Sequence[Command]) -> list[Command]:
    return [["MULTI"], *commands, ["EXEC"]]


def set_all(keys: Sequence[bytes], value: object, name: str = "MSET") -> Command:
    return [name, *(word for key in keys for word in (key, value))]


def first_values() -> list[Command]:
    return multi([set_all(ACCOUNTS, BALANCE), ("SET", PEGS[0], "ring"), ("SADD", SETS[0], *MEMBERS)])


def some_steps(client: Recorder, rng: random.Random, keys: list[bytes]) -> list[Command]:
    chosen = rng.choices(keys, k=rng.randint(1, 5))
    return [("APPEND", key, client.unique()) if rng.random() < 0.6 else ("GET", key) for key in chosen]


def read_somehow(client: Recorder, rng: random.Random, keys: list[bytes]) -> None:
    gets = [("GET", key) for key in keys]
    client.pipeline(rng.choice([[("MGET", *keys)], [("MGET", *keys)], gets, multi(gets)]))


def watch(client: Recorder, keys: list[bytes]) -> list[Any] | None:
    replies = client.pipeline([("WATCH", *keys), ("MGET", *keys)])
    if any(map(failed, replies)):
        client("UNWATCH")
        return None
    return list(replies[1])


def appender(client: Recorder, rng: random.Random, cluster: Cluster, is_loud: bool = False) -> Rests:
    while True:
        steps = some_steps(client, rng, LOUD_LISTS if is_loud else lists_at(now()))
        declared = sorted({step[1] for step in steps}) if rng.random() < 0.7 else []
        pairs = (word for step in steps for word in (*step[1:], "")[:2])
        script = ("EVAL", STEPS, len(declared), *declared, *pairs)
        client.pipeline(rng.choice([multi(steps), multi(steps), [script], steps]))
        yield rng.choice([0, 0.4, 1.2]) if is_loud else 0.02


def watcher(client: Recorder, rng: random.Random, cluster: Cluster) -> Rests:
    """The judge knows by this client's name that each of its transactions is watched."""
    while True:
        keys = lists_at(now())
        if watch(client, rng.sample(keys, 2)):
            client.pipeline(multi(some_steps(client, rng, keys)), watching=True)
        yield 0.02


def list_reader(client: Recorder, rng: random.Random, cluster: Cluster) -> Rests:
    while True:
        read_somehow(client, rng, rng.sample(lists_at(now()), rng.randint(2, 10)))
        yield 0.01


def loud_reader(client: Recorder, rng: random.Random, cluster: Cluster) -> Rests:
    """Eight lists are read so often that they are copied. Transactions tie them to four that seldom are."""
    while True:
        if rng.random() < 0.8:
            client("MGET", *LOUD_LISTS[:8], *rng.sample(load.REGISTERS, rng.choice([0, 2])))
        else:
            read_somehow(client, rng, rng.sample(LOUD_LISTS, 4))
        yield 0.003


def banker(client: Recorder, rng: random.Random, cluster: Cluster) -> Rests:
    while True:
        (payer, payee), amount, how = rng.sample(ACCOUNTS, 2), rng.randint(1, 9), rng.randrange(6)
        if how == 0:
            client.pipeline(multi([("DECRBY", payer, amount), ("INCRBY", payee, amount)]))
        elif how == 1:
            client("EVAL", TRANSFER, 2, payer, payee, amount)
        elif how > 2:
            read_somehow(client, rng, ACCOUNTS)
        elif old := watch(client, [payer, payee]):
            write = ("MSET", payer, int(old[0] or 0) - amount, payee, int(old[1] or 0) + amount)
            client.pipeline(multi([write]), watching=True)
        yield 0.02


def juggler(client: Recorder, rng: random.Random, cluster: Cluster) -> Rests:
    while True:
        pipelines: list[Sequence[Command]] = [
            [(rng.choice(["RENAME", "RENAMENX"]), peg, rng.choice(PEGS)) for peg in rng.sample(PEGS, 3)],
            [("SMOVE", *rng.sample(SETS, 2), rng.choice(MEMBERS))],
            multi([("SMEMBERS", key) for key in SETS]),
            [set_all(TWINS, client.unique(), rng.choice(["MSET", "MSETNX"]))],
            [("DEL", *TWINS)],
            [("EXISTS", *rng.choice([PEGS, TWINS]))],
        ]
        client.pipeline(rng.choice(pipelines))
        read_somehow(client, rng, rng.choice([PEGS, TWINS]))
        yield 0.02


def renewer(client: Recorder, rng: random.Random, cluster: Cluster) -> Rests:
    """Gives new keys one expiry or time to live, and renews or reads them all at once as it ends."""
    while True:
        keys, expiry_millis = family(b"lease:" + client.unique(), 4), int(time.time() * 1000) + 80
        life = rng.choice([("PXAT", expiry_millis), ("PX", 78)])
        if not failed(client.pipeline(multi([("SET", key, 1, *life) for key in keys]))[-1]):
            yield max(0, expiry_millis / 1000 - time.time() + rng.uniform(-0.004, 0.002))
            name, *rest = rng.choice([("PEXPIRE", "2000"), ("PEXPIRE", "2000"), ("EXISTS",), ("GET",), ("MGET",)])
            client.pipeline([(name, *keys)] if name == "MGET" else multi([(name, key, *rest) for key in keys]))
        yield 0.01


def scatterer(client: Recorder, rng: random.Random, cluster: Cluster) -> Rests:
    while True:
        keys = rng.sample(lists_at(now()), 2) + rng.sample(ACCOUNTS + PEGS + SETS + TWINS + LOUD_LISTS[6:], 2)
        client("HUDDLE.MOVE", rng.choice(cluster.cell_numbers()), *keys)
        yield 0.1


def note_backup(client: Recorder, start: float, outcome: dict[bytes, bytes] | str) -> None:
    """Records a backup's values, or its error, as one read of the keys that were being written at the time."""
    moments = range(int(start) - LIST_SECONDS, int(now()) + LIST_SECONDS, LIST_SECONDS)
    keys = [key for moment in moments for key in lists_at(moment)] + LOUD_LISTS + ACCOUNTS + PEGS + TWINS
    reply = outcome if isinstance(outcome, str) else short(list(map(outcome.get, keys)))
    client.note(start, [[b"BACKUP", *keys]], [reply])


def back_up(client: Recorder, cluster: Cluster, path: str) -> bool:
    start = now()
    done = cluster.tool("backup", "--gateway", f"127.0.0.1:{client.gateways[client.gateway]}", "--to", path)
    note_backup(client, start, "-" + done.stderr[-300:] if done.returncode else dict(load.read_backup(path)))
    return not done.returncode


def archivist(client: Recorder, rng: random.Random, cluster: Cluster) -> Rests:
    while True:
        client.switch()
        back_up(client, cluster, f"{cluster.data}/instant")
        yield 3

"""Scenarios for the tools: the way from Redis and back, and defaults that must spare the user's data."""

import contextlib
import json
import os
import random
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from atomic_load import Rests, family
from cluster import HUDDLE, Cluster
from harness.launcher import Up, page
from harness.waiting import within
from record import Connection, Recorder, failed
from scenarios import MANY_MOVES

SOURCE, TARGET, DATABASES = 23000, 23001, (0, 5, 15)
KEYS = family(b"m", 300)
READS = {
    "string": ("GET",),
    "hash": ("HGETALL",),
    "set": ("SMEMBERS",),
    "list": ("LRANGE", 0, -1),
    "zset": ("ZRANGE", 0, -1, "WITHSCORES"),
}


def changer(client: Recorder, rng: random.Random, cluster: Cluster) -> Rests:
    """Changes keys of every type in Redis, and has Huddle move their copies."""
    redis = Connection(SOURCE)
    while True:
        key, text = KEYS[place := int(len(KEYS) * rng.random() ** 2)], client.unique() * rng.choice([1, 1, 200])
        write = [("APPEND",), ("HSET", place % 7), ("SADD",), ("RPUSH",), ("ZADD", rng.randrange(99))][place % 5]
        commands = [(write[0], key, *write[1:], text), ("EXPIRE", key, 9999), ("PERSIST", key), ("DEL", key)]
        redis.pipeline([("SELECT", rng.choice(DATABASES)), *rng.choices(commands, [30, 3, 1, 1])])
        if rng.random() < 0.05:
            cluster.ask("HUDDLE.MOVE", rng.choice(cluster.cell_numbers()), *rng.sample(KEYS, 10), timeout=0.05)
        yield 0.002


def contents(port: int) -> dict[tuple[int, bytes], object]:
    """Each key's type, expiry and value."""
    found: dict[tuple[int, bytes], object] = {}
    with Connection(port) as r:
        for database in DATABASES:
            for key in r.pipeline([("SELECT", database), ("KEYS", "*")])[1]:
                name, *rest = READS[kind := r("TYPE", key)]
                value, expiry = r.pipeline([(name, key, *rest), ("PEXPIRETIME", key)])
                if kind == "hash":
                    value = dict(zip(value[::2], value[1::2], strict=True))
                found[database, key] = kind, expiry, set(value) if kind == "set" else value
    return found


def there_and_back(c: Cluster) -> None:
    """A Redis in use is followed through faults. Its copy is verified, backed up in shards, restored and exported."""

    def compare(check: str, code: int, port: int) -> None:
        found = contents(port)
        wrong = [key for key in expected.keys() | found.keys() if expected.get(key) != found.get(key)]
        c.expect(check, not code and not wrong, f"it exited with {code}, and {len(wrong)} keys differ: {wrong[:5]}")

    for port in SOURCE, TARGET:
        subprocess.Popen(["redis-server", "--port", str(port), "--save", "", "--dir", c.data, "--loglevel", "warning"])
    c.found(9, options=MANY_MOVES)
    ours = c.gateways[0].port
    gateway, source = ["--gateway", f"127.0.0.1:{ours}"], ["--from", f"redis://127.0.0.1:{SOURCE}"]
    c.run(changer)
    time.sleep(3)
    follower = subprocess.Popen([HUDDLE, "import", *gateway, *source, "--follow"])
    time.sleep(3)
    c.chaos("kill kill_in_move pause split resets empty_disk kill_coordinator", 30)
    c.finish()
    follower.send_signal(signal.SIGINT)
    expected = contents(SOURCE)
    c.figures["keys"] = len(expected)
    compare("followed", follower.wait(120), ours)
    c.expect("verified", not (done := c.tool("verify", *gateway, *source)).returncode, done.stderr)

    os.mkdir(folder := f"{c.data}/shards")
    shard = f"{HUDDLE} backup {' '.join(gateway)} --to {folder} --snapshot $HUDDLE_SNAPSHOT --shard %/3"
    assert not c.tool("backup", *gateway, "--run", f"seq 3 | xargs -I % {shard}").returncode, "no backup"
    restore = ["restore", *gateway, "--from", folder]
    for runs in [restore], [[*restore, "--shard", f"{number}/3"] for number in (1, 2, 3)]:
        assert c.ask("FLUSHALL") == "OK"
        compare("restored", max(c.tool(*words).returncode for words in runs), ours)
    c.stop(c.cell(1)[0])
    compare("exported", c.tool("export", *gateway, "--to", f"redis://127.0.0.1:{TARGET}").returncode, TARGET)

    r, key = Connection(ours), next(key for key in KEYS[::5] if (0, key) in expected)
    for command in ("APPEND", key, "!"), ("EXPIRE", key, 99), ("DEL", key), ("SET", "extra", 1):
        assert not c.tool(*restore, "--replace").returncode and not failed(r(*command))
        c.expect("verified", c.tool("verify", *gateway, *source).returncode, f"it passed after {command}")


def tool_defaults(c: Cluster) -> None:
    """`up` with a password, `bench` beside a user's keys, and `simulate` on a log that has two readings."""
    secret, log = Path(c.data, "secret"), Path(c.data, "log")
    secret.write_text("sesame")
    command = [HUDDLE, "up", "--servers", 3, "--port", SOURCE, "--password-file", secret]
    with contextlib.closing(Up(command, Path(c.data, "up"))) as up:
        r, c.seeds = Connection(SOURCE), ",".join(server.peer_address for server in up.servers)
        replies = r.pipeline([("SET", "tea", "theirs"), ("AUTH", "sesame"), ("SET", "tea", "mine", "NX")])
        c.expect("guarded", failed(replies[0]) and replies[1:] == ["OK", "OK"], f"a client got {replies}")
        for process in up.servers + up.gateways:
            c.expect("guarded", not page(f"http://{process.http}/metrics", 5), f"{process} shows anybody its metrics")
        c.start(stranger := c.add_gateway())
        is_served = within(5, lambda: not failed(c.ask("GET", "tea", gateway=stranger)))
        c.expect("guarded", not is_served, "a gateway without the password can read")

        log.write_text("tea milk cake\ntea milk\n")
        bench = "bench", log, "--gateway", f"127.0.0.1:{SOURCE}", "--password-file", secret, "--warmup=0", "--seconds=1"
        c.expect("spares_keys", c.tool(*bench).returncode and r("GET", "tea") == b"mine", "it overwrote a key unasked")
        c.tool(*bench, "--replace", "--clients=1")
        c.count("+replaced", r("GET", "tea") != b"mine")
    simulate = "simulate", log, "--servers", 9, "--json"
    c.expect("reads_logs", "2 queries of 2.5 keys" in json.loads(c.tool(*simulate).stdout)["input"], "a misread log")
    log.write_text("green tea,milk\ncake,black tea\n")
    done = c.tool(*simulate)
    c.expect("reads_logs", done.returncode and "--format" in done.stderr, f"it guessed: {done.stderr[:300]}")


ALL: dict[str, tuple[type[Cluster], Callable[[Any], None]]] = {
    it.__name__: (Cluster, it) for it in (there_and_back, tool_defaults)
}

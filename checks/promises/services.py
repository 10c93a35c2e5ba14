"""Scenarios for eviction, users, publishing, and backups in shards or resumed."""

import concurrent.futures
import contextlib
import glob
import itertools
import json
import os
import random
import shutil
import subprocess
import time
from collections.abc import Callable
from typing import Any

import atomic_load
import load
from atomic import AtomicCluster
from atomic_judge import fate
from atomic_load import Rests, family
from cluster import HUDDLE, Cluster
from harness.waiting import within
from record import Connection, Recorder, failed, now
from scenarios import MANY_MOVES
from services_judge import judge_eviction, judge_messages

FAULTS = (
    "kill kill_in_move kill_cell kill_all kill_coordinator kill_gateway pause split cut_gateway old_disk empty_disk"
)


def stuffer(client: Recorder, rng: random.Random, cluster: Cluster, target: int, life: tuple[Any, ...]) -> Rests:
    """Writes far more than fits to the database `target`, unrecorded."""
    while True:
        writes = [("SET", b"stuffing:" + client.unique(), load.NOISE[:8000], *life) for _ in range(10)]
        with contextlib.suppress(OSError), contextlib.closing(Connection(cluster.gateways[-1].port)) as connection:
            if connection("SELECT", target) == "OK":
                connection.pipeline(writes)
        yield 0.03


def keeper(client: Recorder, rng: random.Random, cluster: Cluster) -> Rests:
    """Its keys keep gaining and losing an expiry that no run reaches, and that is the soonest of all."""
    keys = [b"kept:" + client.unique() for _ in range(40)]
    while True:
        key = keys[place := rng.randrange(len(keys))]
        write = ("SET", key, load.value(client, 1000), "GET")
        command = rng.choice([write, (*write, "EX", 5000), (*write, "EX", 5000), ("PERSIST", key), ("GET", key)])
        if (reply := client(*command)) != "!unsent" and fate(reply) == "maybe":
            keys[place] = b"kept:" + client.unique()
        if rng.random() < 0.03:
            cluster.ask("HUDDLE.MOVE", rng.choice(cluster.cell_numbers()), *rng.sample(keys, 3), timeout=0.01)
            client.switch()
        yield 0.005


def insist(c: Cluster, *words: object) -> None:
    assert within(60, lambda: c.ask(*words) == "OK", 0.5), f"{words[:3]} was refused"


def evict_expiring(c: AtomicCluster) -> None:
    """Each policy for keys with an expiry has its turn, in cells that are always full."""
    c.capacity = 4 << 20
    c.found(9, options=f"{MANY_MOVES} --capacity {c.capacity}")
    c.fill(c.client("loader", c.gateways[-1]), load.REGISTERS + load.LOUD, 1000)
    insist(c, "CONFIG", "SET", "maxmemory-policy", "volatile-ttl")
    c.run(stuffer, life=("EX", 9999), target=0)
    c.run_apart(keeper, record="kept", copies=4)
    c.run(load.listener)
    c.run(load.mover)
    for turn, policy in enumerate(["volatile-ttl", "volatile-lru", "volatile-random"]):
        insist(c, "CONFIG", "SET", "maxmemory-policy", policy)
        time.sleep(5)
        c.chaos(" ".join(c.rng.sample(FAULTS.split(), 4)) if turn else FAULTS, 0)
    Cluster.finish(c, load.REGISTERS + load.LOUD)
    judge_eviction(c.recorded("kept"), c.tally)


def evict_database(c: Cluster) -> None:
    """Any key of database 3 may go. The usual clients' keys may not, even those with an expiry."""
    c.capacity = 4 << 20
    c.found(9, options=f"{MANY_MOVES} --capacity {c.capacity}")
    insist(c, "CONFIG", "SET", "cache-databases", 3, "maxmemory-policy", "allkeys-lru")
    c.mixed_load(extras=False)
    client, oldest = c.client("drill", c.gateways[-1], database=3), family(b"oldest", 200)
    c.fill(client, oldest)
    c.run(stuffer, life=(), target=3)
    time.sleep(5)
    c.chaos(FAULTS, 60)
    c.finish(at_rest=False)
    c.count("+evicted", client("MGET", *oldest).count(None))


def publisher(client: Recorder, rng: random.Random, cluster: Cluster) -> Rests:
    while True:
        client("PUBLISH", "news", client.unique())
        yield 0.01


def subscriber(client: Recorder, rng: random.Random, cluster: Cluster) -> Rests:
    while True:
        with contextlib.suppress(OSError), contextlib.closing(Connection(client.gateways[client.gateway], 12)) as link:
            if not failed(link("SUBSCRIBE", "news")):
                start, heard = now(), []
                with contextlib.suppress(OSError):
                    while not cluster.stopping.value and not failed(message := link.read()):
                        heard.append(message[2])
                client.note(start, [[b"SUBSCRIBE", b"news"]], [heard])
        yield 0.05


def guest(client: Recorder, rng: random.Random, cluster: Cluster) -> Rests:
    """Sends what the rules forbid: first as the default user, and then as one that may only read."""
    while True:
        client.switch()
        client.pipeline([("SETNX", "barred", 1), ("AUTH", "guest", "secret")])
        client.pipeline([("ACL", "WHOAMI"), ("GET", "barred"), ("SETNX", "barred", 1), ("GET", "r:1")], watching=True)
        yield 0.02


def users_and_messages(c: AtomicCluster) -> None:
    c.found(9, options=MANY_MOVES)
    insist(c, "ACL", "SETUSER", "guest", "on", ">secret", "%R~barred", "+@all")
    insist(c, "ACL", "SETUSER", "default", "-setnx")
    for gateway in c.gateways:
        has_heard = within(30, lambda it=gateway: str(c.ask("SETNX", "probe", 1, gateway=it)).startswith("-NOPERM"))
        assert c.expect("rules_hold", has_heard, f"{gateway} lacks a rule after 30 s"), "a rule didn't spread"
        c.run_apart(publisher, gateway, record="messages")
        c.run_apart(subscriber, gateway, record="messages")
    c.run_apart(guest, record="guests", copies=2)
    c.mixed_load(extras=False)
    c.chaos(f"{FAULTS} pause_coordinator pause_gateway deaf_gateway resets", 70)
    c.stop(*c.servers, *c.gateways[:-1])  # These gateways start while no server can tell them the rules.
    c.start(*c.gateways)
    time.sleep(2)
    c.finish()
    judge_messages(c.recorded("messages"), c.tally)
    for event in c.recorded("guests"):
        barred = event.replies[2:] if event.replies[0] == b"guest" else event.replies[-2:-1]
        c.expect("rules_hold", all(map(failed, barred)), f"{event}: {event.commands} got {event.replies}")
    for gateway in c.gateways:
        replies = c.ask("AUTH", "guest", "secret", gateway=gateway), c.ask("GET", "barred", gateway=gateway)
        c.expect("rules_hold", replies == ("OK", None), f"at the end, a login and a read on {gateway} got {replies}")


def backups_in_parts(c: AtomicCluster) -> None:
    """Backups in three shards take turns with ones that are killed and resumed. Those that succeed are judged."""
    c.found(9, options=MANY_MOVES)
    folder, gateway = f"{c.data}/parts", f"127.0.0.1:{c.gateways[-1].port}"
    words = ["backup", "--gateway", gateway, "--to", folder]
    ballast = family(b"ballast", 4000)

    def in_shards() -> bool:
        shard = f"{HUDDLE} {' '.join(words)} --snapshot $HUDDLE_SNAPSHOT --shard %/3"
        return not c.tool("backup", "--gateway", gateway, "--run", f"seq 3 | xargs -I % {shard}").returncode

    def resumed() -> bool:
        def is_partway() -> bool:
            with contextlib.suppress(OSError):
                return os.path.getsize(f"{folder}/huddle.backup.partial") > 8 << 20
            return first.poll() is not None

        with subprocess.Popen([HUDDLE, *words, "--connections", "1"]) as first:
            within(60, is_partway, 0.002)
            first.kill()
        done = c.tool(*words, "--resume", "--json")
        c.count("+resumed_items", 0 if done.returncode else json.loads(done.stdout)["resumed_items"])
        return not done.returncode

    def back_up() -> None:
        for make in itertools.takewhile(lambda _: not is_over, itertools.cycle([in_shards, resumed])):
            shutil.rmtree(folder, ignore_errors=True)
            os.mkdir(folder)
            start, is_done = now(), make()
            c.log(make.__name__, is_done)
            if is_done:
                items = [item for path in glob.glob(f"{folder}/*.backup") for item in load.read_backup(path)]
                values = dict(items)
                is_whole = len(values) == len(items) and values.keys() >= set(ballast)
                c.expect(make.__name__, is_whole, f"the backup from {start:.3f} lacks keys, or has some twice")
                atomic_load.note_backup(client, start, values)
            time.sleep(1)

    for place in range(0, len(ballast), 100):
        insist(c, "MSET", *(word for key in ballast[place : place + 100] for word in (key, os.urandom(10_000))))
    c.mixed_load(extras=False)
    client, is_over = c.recorder("archivist", c.gateways[-1]), False
    with concurrent.futures.ThreadPoolExecutor() as pool:
        backups = pool.submit(back_up)
        try:
            time.sleep(5)
            c.chaos(FAULTS, 60, 4)
        finally:
            is_over = True
        backups.result()
    c.finish()


ALL: dict[str, tuple[type[Cluster], Callable[[Any], None]]] = {
    **{it.__name__: (AtomicCluster, it) for it in (evict_expiring, users_and_messages, backups_in_parts)},
    "evict_database": (Cluster, evict_database),
}

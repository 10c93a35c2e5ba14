"""Scenarios for promises with a figure: what bundles and placeholders take, the largest snapshot, and a short wait."""

import itertools
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import load
from atomic_load import Rests, family, set_all
from bundles import WideCluster, orderer
from cluster import Cluster
from harness.waiting import within
from record import Connection, Recorder, failed, now
from scenarios import MANY_MOVES, longest_gaps, probe


def bundle_limits(c: Cluster) -> None:
    """Far more copies are ordered than the servers' memory and the budget allow."""

    def watch(seconds: float) -> float:
        """How many copies the servers have been sent by the end."""
        end = now() + seconds
        while now() < end:
            for server in c.servers:
                held = server.metrics()["server_bundle_bytes"]
                c.expect("memory", held <= memory, f"{server} held {held} bytes of bundles")
                c.count("+memory_reached", held > 0.7 * memory)
            time.sleep(0.2)
        return float(sum(server.metrics()["server_bundle_pushed_total"] for server in c.servers))

    memory, budget = 100_000, 400
    c.found(options=f"--placement hash --move-budget {budget} --bundle-memory {memory}")
    keys = [key for cell in c.cell_numbers() for key in c.keys_of(cell, 1000)]
    sets = [keys[place : place + 20] for place in range(0, len(keys), 20)]  # Each has one owner.
    c.rng.shuffle(sets)
    c.fill(c.client("loader"), keys, 1000)
    assert within(30, lambda: c.order("PAUSE") == "OK", 1), "couldn't pause"
    c.run(orderer, sets=sets, rest=0.02)
    c.expect("paused", not (copies := watch(5)), f"{copies} copies were made while moves were paused")
    start = now()
    assert within(30, lambda: c.order("RESUME") == "OK", 1), "couldn't resume"
    c.figures["copies"] = copies = watch(50)
    if now() - start < 60:
        c.expect("budget", copies <= 10 * budget, f"{copies} copies were made in a minute, with a budget of {budget}")
    c.count("+budget_reached", copies > 5 * budget)
    c.finish(keys)


def placeholders(c: Cluster) -> None:
    """A cluster without items is asked for far more missing keys than 2% of its capacity can stand for."""
    c.capacity = 1 << 20
    c.found(9, options=f"{MANY_MOVES} --capacity {c.capacity}")
    sets = [family(b"d:%s%d" % (b"missing" * 10, number), 20) for number in range(100)]
    client, end, most = c.client("drill", c.gateways[0]), now() + 45, 0.0
    while now() < end:
        for keys in c.rng.sample(sets, len(sets)):
            client("MGET", *keys)
        if c.rng.random() < 0.02:
            c.fault("kill", 0.5)
        held = max(server.metrics()["server_held_bytes"] for server in c.servers)
        c.expect("share", held <= 0.02 * c.capacity, f"a server without items held {held} bytes")
        c.count("+share_reached", held > 0.01 * c.capacity)
        c.figures["share"] = most = max(most, round(held / c.capacity, 4))
        time.sleep(0.2)
    c.finish()


def stamper(client: Recorder, rng: random.Random, cluster: Cluster, keys: list[bytes]) -> Rests:
    """Gives each key in turn the next number, by separate writes. It stops at a write that fails."""
    r = Connection(cluster.gateways[-1].port)
    for number, key in enumerate(itertools.cycle(keys), 1):
        if r("SET", key, number) != "OK":
            return
        yield 0.01


def wide_snapshots(c: Cluster) -> None:
    """Long pipelines wait whole in the sockets of a paused gateway, which has memory for only some of their replies."""
    for name in "rmem", "wmem":  # These belong to the scenario's own network namespace.
        with open(f"/proc/sys/net/ipv4/tcp_{name}", "w") as file:
            file.write("4096 16777216 16777216")
    c.found(9, options="--placement hash", gateways=["--buffer-bytes 100MiB", ""])
    keys, r = family(b"w", 65_536), Connection(c.gateways[-1].port)
    for place in range(0, len(keys), 1024):
        assert r(*set_all(keys[place : place + 1024], load.NOISE[:800])) == "OK"
    places = c.rng.sample([0, *range(255, len(keys), 1024), len(keys) - 1], 66)
    assert r(*set_all(stamped := [keys[place] for place in places], 0)) == "OK"
    c.run(stamper, keys=stamped)
    assert within(60, lambda: r("GET", stamped[-1]) != b"0"), "the writer is stuck"
    for count in 1, 1, 1, 2, 3, 3:
        readers = [Connection(c.gateways[0].port) for _ in range(count)]
        c.pause(c.gateways[0])
        for reader in readers:
            reader.send_all([("GET", key) for key in keys])
        time.sleep(0.3)
        c.resume(c.gateways[0])
        with ThreadPoolExecutor(count) as pool:
            answers = list(pool.map(lambda reader: [reader.read() for _ in keys], readers))
        for replies in answers:
            if errors := list(filter(failed, replies)):
                c.log(len(errors), "reads failed:", errors[0])
                continue
            numbers = sorted(int(replies[place]) for place in places)
            c.expect("snapshot", numbers[-1] - numbers[0] == len(places) - 1, f"one of {count} pipelines saw {numbers}")
            c.count("+short_of_memory", count > 1)
    c.finish()


def dead_followers(c: Cluster) -> None:
    """Clients write one key each, and wait for each reply. Sitting out a dead follower's lease would take 0.6 s."""
    c.found(6, options="--placement hash")
    keys = [key for cell in c.cell_numbers() for key in c.keys_of(cell, 1)]
    for key in keys:
        c.run(probe, c.gateways[0], key=key, writes=True)
        c.run(probe, c.gateways[1], key=key, writes=False)
    for turn, kind in enumerate(["kill", "pause", "cut_from_all"] * 2):
        c.recover()
        time.sleep(2)
        follower, start = c.cell(turn % 2)[1], now()
        c.fault(kind, 2, follower)
        gap, since, _ = max(it for it in longest_gaps(c, start, now()) if it[2].startswith("SET"))
        c.in_time("no_wait", 0, since, since + gap, f"with `{kind}` of {follower}, writes stopped for", slack=0.3)
    c.finish(keys)


ALL: dict[str, tuple[type[Cluster], Callable[[Any], None]]] = {
    "bundle_limits": (WideCluster, bundle_limits),
    **{it.__name__: (Cluster, it) for it in (placeholders, wide_snapshots, dead_followers)},
}

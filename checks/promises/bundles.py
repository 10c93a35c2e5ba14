"""Scenarios in which bundles answer, and missing keys have gathered, while nodes fail.

Most play the faults and the clients of another scenario, with more clients beside them. The judges are the same.
"""

import collections
import itertools
import random
import threading
import time
from collections.abc import Callable, Sequence
from typing import Any

import atomic_load
import drills
import load
import scenarios
from atomic import AtomicCluster
from atomic_load import ACCOUNTS, LOUD_LISTS, Rests, family
from cluster import Cluster
from harness.waiting import within
from judge import TTL
from record import Recorder, now

SHARED = family(b"r:shared", 80)
# Each overlaps its neighbours, so that no moves can gather them all.
SETS = [SHARED[8 * number : 8 * number + 24] + family(b"d:bundled%d" % number, 2) for number in range(8)]
MISSING = [family(b"d:missing%d" % number, 20) for number in range(20)]


def orderer(client: Recorder, rng: random.Random, cluster: Cluster, sets: list[list[bytes]], rest: float) -> Rests:
    for number, keys in itertools.cycle(enumerate(sets)):
        cluster.ask("HUDDLE.BUNDLE", number * 5 % len(cluster.servers), *keys, timeout=1)
        yield rest


def set_reader(client: Recorder, rng: random.Random, cluster: Cluster, sets: list[list[bytes]]) -> Rests:
    while True:
        keys = sets[int(len(sets) * rng.random() ** 2)]
        client.pipeline(rng.choice([[("MGET", *keys)], [("GET", key) for key in keys]]))
        yield 0.008


def set_writer(client: Recorder, rng: random.Random, cluster: Cluster, sets: list[list[bytes]]) -> Rests:
    """Changes a set, and at once reads it through any gateway."""
    while True:
        keys = rng.choice(sets)
        expiring = ("SET", keys[-1], client.unique(), "PX", int(TTL * 1000))
        writes = [load.mset(client, rng.sample(keys, count)) for count in (1, 1, 4)]
        client(*rng.choice([*writes, expiring, ("DEL", *(key for key in keys if key.startswith(b"d")))]))
        client.switch()
        client("MGET", *keys)
        yield 0.1


class BundleCluster(Cluster):
    """Its gateways keep no copies of their own. It counts what bundles do in each half second that has a fault."""

    servers_min = 0
    last_cut = -1.0

    def found(self, servers: int = 9, *arguments: Any, **options: Any) -> None:
        super().found(max(servers, self.servers_min), *arguments, **options)
        threading.Thread(target=self.watch_bundles, daemon=True).start()

    def cut(self, *arguments: Any, **options: Any) -> None:
        super().cut(*arguments, **options)
        self.last_cut = float("inf")

    def heal(self) -> None:
        self.last_cut = min(self.last_cut, now())
        super().heal()

    def watch_bundles(self) -> None:
        totals: dict[str, float] = collections.defaultdict(float)
        counted = [(it, "bundle_hits") for it in self.gateways] + [(it, "server_bundle_revoked") for it in self.servers]
        while not self.ended:
            start = now()
            time.sleep(0.5)
            is_faulty = self.last_cut > start or any(end > start for _, _, end in self.disturbances)
            for process, name in counted:
                if (total := process.metrics().get(f"{name}_total")) is not None:
                    gain = int(max(0, total - totals[process.name])) * is_faulty
                    totals[process.name] = total
                    check = f"{name.rpartition('_')[2]}_in_faults"
                    self.count(f"+{check}", gain)
                    self.figures[check] = self.figures.get(check, 0) + gain

    def mixed_load(self, *arguments: Any, **options: Any) -> None:
        self.bundled_load()
        super().mixed_load(*arguments, **options)

    def bundled_load(self) -> None:
        self.fill(self.client("sharer", self.gateways[-1]), SHARED, 200)
        self.run(orderer, sets=SETS, rest=0.1)
        self.run(set_writer, copies=2, sets=SETS)
        for gateway in self.gateways:
            self.run(set_reader, gateway, sets=SETS)

    def read_back(self, keys: Sequence[bytes], gateways: Sequence[Any] = ()) -> None:
        super().read_back([*keys, *itertools.chain(*SETS)], gateways)

    def count_owners(self) -> None:
        self.fill(self.client("last_sharer"), [key for keys in SETS for key in keys[-2:]])  # As for load.DELETED.
        super().count_owners()


class WideCluster(BundleCluster):
    """Among eight cells, a set has many owners, and a holder's cell is few of them."""

    servers_min = 24


class AtomicWideCluster(WideCluster, AtomicCluster):
    def bundled_load(self) -> None:
        self.run(orderer, sets=[LOUD_LISTS[:8], LOUD_LISTS, ACCOUNTS], rest=0.2)
        for gateway in self.gateways[:2]:
            self.run_apart(atomic_load.loud_reader, gateway)
            self.run_apart(atomic_load.appender, is_loud=True)


class FanoutCluster(WideCluster):
    def fill(self, client: Recorder, keys: Sequence[bytes], size: int = 0) -> None:
        """Also keeps ordering a bundle of each set. A key's name has its set before the dot."""
        super().fill(client, keys, size)
        sets = [list(members) for _, members in itertools.groupby(keys, lambda key: key.partition(b".")[0])]
        self.run(orderer, sets=sets[:30], rest=0.05)
        self.run(orderer, sets=sets[30:], rest=0.01)


def missing_keys(c: Cluster) -> None:
    """Sets of keys that don't exist are read until they have gathered. Then they are written and deleted."""

    def gathered() -> int:
        return sum(client.pipeline([("MGET", *keys), ("HUDDLE.LAST",)])[1] == 1 for keys in MISSING)

    c.found(9, options=scenarios.MANY_MOVES)
    c.mixed_load(extras=False)
    client = c.client("drill", c.gateways[0])
    for gateway in c.gateways:
        c.run(set_reader, gateway, sets=MISSING)
    within(60, lambda: gathered() >= len(MISSING) // 2, 1)
    c.figures["gathered"] = gathered()
    c.count("+gathered", c.figures["gathered"])
    listed = c.ask("KEYS", "d:missing*")
    c.expect("scan", listed == [], f"KEYS gave keys that nobody had written: {listed}")
    c.run(set_writer, sets=MISSING)
    c.chaos("kill kill_in_move kill_cell kill_all kill_gateway pause split cut_cell old_disk empty_disk", 50)
    c.finish(list(itertools.chain(*MISSING)), at_rest=False)


def bundle_holders(c: Cluster) -> None:
    """A server that holds a bundle fails. Only the first write to its keys may wait, and not for long."""

    def is_bundled() -> bool:
        client("MGET", *keys)
        c.ask("HUDDLE.BUNDLE", holder.id, *keys)
        return bool(holder.metrics()["server_bundle_copies"] >= len(keys))

    c.found(options="--placement hash --move-budget 1000000")
    client, keys = c.client("drill", c.gateways[-1]), [key for cell in (0, 1, 4) for key in c.keys_of(cell, 8)]
    c.fill(client, keys)
    c.run(set_reader, c.gateways[0], sets=[keys])
    cut_off = lambda it: c.cut([it], c.others(it)), lambda it: c.heal()
    faults: list[tuple[Any, Any]] = [(c.stop, c.start), (c.pause, c.resume), cut_off]
    for cell, (down, up) in zip((3, 5, 6), faults, strict=True):
        holder = c.cell(cell)[-1]
        assert within(30, is_bundled), f"{holder} took no bundle"
        down(holder)
        for promised in 0.5, 0, 0:
            start = now()
            c.fill(client, keys)
            c.in_time("failed_holder", promised, start, now(), "a write beside a failed holder", slack=0.4)
            time.sleep(0.3)
        time.sleep(2)
        c.expect("lowered", c.order("CAPACITY", 1 << 30) != "OK", f"the capacity was lowered while {holder} was down")
        up(holder)
        c.recover()
    c.finish(keys)


ALL: dict[str, tuple[type[Cluster], Callable[[Any], None]]] = {
    **{f"bundled_{name}": (WideCluster, getattr(scenarios, name)) for name in ("tangle", "crashes", "cuts")},
    **{f"bundled_{name}": (BundleCluster, getattr(scenarios, name)) for name in ("reshape", "power")},
    **{f"atomic_bundled_{name}": (AtomicWideCluster, getattr(scenarios, name)) for name in ("crashes", "cuts")},
    "bundled_fanout": (FanoutCluster, drills.fanout),
    "bundle_holders": (WideCluster, bundle_holders),
    "missing_keys": (Cluster, missing_keys),
}

#!/usr/bin/env python3
"""Kills a busy cluster of an earlier release, starts its folders with a later one, and checks every key.

The load has moves, bundles, expiries and, from 0.6 on, commits across cells. A backup that the earlier release made
under that load is then restored by the later one.
"""

import argparse
import random
import sys
import threading
import time
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent))
from harness.client import TextClient
from local_cluster import FAILURES, Cluster, release, scratch_cluster, wait_until
from sample import FAR_MILLIS

WRITERS = 12
GROUPS_EACH = 6
STRINGS = 10
SHORT_LIFE_MILLIS = 300


@dataclass
class Group:
    """Keys that one client writes together. Each write raises their version by one."""

    name: str
    is_atomic: bool
    # The last version that was confirmed, and the last that may have been written.
    confirmed: int = 0
    sent: int = 0

    def strings(self) -> list[str]:
        return [f"{self.name}:{number}" for number in range(STRINGS)]

    def keys(self) -> list[str]:
        return [*self.strings(), *(f"{self.name}:{part}" for part in ("hash", "list", "odd", "short"))]

    def write(self, client: TextClient) -> None:
        """Each version has a number of its own, so a write in doubt is told from the next."""
        self.sent += 1
        name, version = self.name, self.sent
        commands: list[tuple[object, ...]] = [("SET", key, version) for key in self.strings()[1:]]
        commands += [
            ("SET", self.strings()[0], version, "PXAT", FAR_MILLIS + version),
            ("HSET", f"{name}:hash", "version", version),
            ("SET", f"{name}:odd", version) if version % 2 else ("DEL", f"{name}:odd"),
            ("SET", f"{name}:short", version, "PX", SHORT_LIFE_MILLIS),
        ]
        if self.is_atomic:
            replies = client.pipeline([("MULTI",), *commands, ("RPUSH", f"{name}:list", version), ("EXEC",)])
            assert replies[-1], replies
        else:
            client.pipeline(commands)
        self.confirmed = version

    def read(self, client: TextClient, oldest: int) -> set[int]:
        versions = {int(value or 0) for value in client("MGET", *self.strings())}
        assert oldest <= min(versions) <= max(versions) <= self.sent, f"{self} has {versions}, from {oldest} on"
        return versions

    def check(self, client: TextClient, oldest: int) -> None:
        """Nobody may be writing."""
        name, versions = self.name, self.read(client, oldest)
        in_hash = int(client("HGET", f"{name}:hash", "version") or 0)
        assert oldest <= in_hash <= self.sent, f"{self} has the hash of {in_hash}"
        first = self.strings()[0]
        assert client("PEXPIRETIME", first) == FAR_MILLIS + int(client("GET", first)), f"{self} has another expiry"
        assert client("GET", f"{name}:short") is None, f"{self} has a key that should have expired"
        if self.is_atomic:
            assert versions == {in_hash}, f"{self} is torn: {versions}, and {in_hash} in its hash"
            history = list(map(int, client("LRANGE", f"{name}:list", 0, -1)))
            assert history == sorted(set(history)) and history[-1] == in_hash, f"{self} has the list {history}"
        if self.is_atomic or oldest == self.sent:
            assert client("GET", f"{name}:odd") == (str(in_hash) if in_hash % 2 else None), f"{self} has a wrong odd"


@dataclass
class Load:
    """Writers that also read their groups, and an operator who moves and bundles keys."""

    cluster: Cluster
    groups: list[Group]
    draw: random.Random
    stopping: threading.Event = field(default_factory=threading.Event)
    threads: list[threading.Thread] = field(default_factory=list)
    failures: list[Exception] = field(default_factory=list)

    def start(self) -> None:
        self.stopping.clear()
        self.threads = [threading.Thread(target=self.run, args=[it], daemon=True) for it in range(WRITERS + 3)]
        for thread in self.threads:
            thread.start()

    def stop(self) -> None:
        self.stopping.set()
        for thread in self.threads:
            thread.join()
        if self.failures:
            raise self.failures[0]

    def run(self, number: int) -> None:
        while not self.stopping.wait(0.02):
            try:
                with self.cluster.connect(gateway=number % 2) as client:
                    while not self.stopping.is_set():
                        if number < WRITERS:
                            self.write_or_read(client, number)
                        else:
                            self.move(client)
            except FAILURES:
                pass
            except Exception as error:
                self.failures.append(error)
                return

    def write_or_read(self, client: TextClient, number: int) -> None:
        """A writer's first groups are mostly written, and its others mostly read."""
        place = self.draw.randrange(GROUPS_EACH)
        group = self.groups[number * GROUPS_EACH + place]
        if not group.confirmed or self.draw.random() < (0.5 if place < 2 else 0.01):
            group.write(client)
        else:
            group.read(client, group.confirmed)

    def move(self, client: TextClient) -> None:
        keys = [self.draw.choice(group.keys()) for group in self.draw.sample(self.groups[::2], 6)]
        client("HUDDLE.MOVE", self.draw.randrange(len(self.cluster.ids) // 3), *keys)
        group = self.draw.choice(self.groups[1::2])
        if group.is_atomic:
            client("HUDDLE.BUNDLE", self.draw.choice(self.cluster.ids), *group.strings())

    def goes_on(self, writes: int) -> None:
        goal = sum(group.sent for group in self.groups) + writes

        def is_done() -> bool:
            return sum(it.confirmed for it in self.groups) >= goal and all(it.confirmed for it in self.groups)

        wait_until("writes are confirmed", lambda: self.failures or is_done())

    def check(self, oldest: list[int] | None = None) -> None:
        time.sleep(SHORT_LIFE_MILLIS / 1000)

        def is_checked(group: Group, version: int) -> bool:
            with self.cluster.connect() as client:
                group.check(client, version)
            return True

        for group, version in zip(self.groups, oldest or [it.confirmed for it in self.groups], strict=True):
            wait_until(f"{group} is read", partial(is_checked, group, version))


def start(cluster: Cluster, program: Path) -> None:
    cluster.start(program, cluster.ids)
    cluster.start_gateway(program, 0)
    cluster.start_gateway(program, 1)
    cluster.wait_healthy()


def run(cluster: Cluster, old: Path, new: Path, seed: int) -> str:
    cluster.found(old)
    cluster.start_gateway(old, 1)
    cluster.command(old, "admin", "move-budget", "1000000").check_returncode()
    groups = [Group(f"group-{number}", float(release(old)) >= 0.6) for number in range(WRITERS * GROUPS_EACH)]
    load, backup = Load(cluster, groups, random.Random(seed)), cluster.folder / "backup"
    load.start()
    load.goes_on(1000)
    before_backup = [group.confirmed for group in groups]
    wait_until("it is backed up", lambda: cluster.command(old, "backup", f"--to={backup}").returncode == 0, 1)
    load.goes_on(load.draw.randrange(200, 2000))
    status = cluster.status()
    cluster.stop_all()
    load.stop()
    in_doubt = sum(group.sent > group.confirmed for group in groups)

    start(cluster, new)
    load.check()
    load.start()
    load.goes_on(500)
    cluster.stop_all()
    load.stop()
    start(cluster, new)
    load.check()
    wait_until("no move is open", lambda: not any(it["open_moves"] for it in cluster.status()["servers"]))
    with cluster.connect() as client:
        present = sum(client("EXISTS", *group.keys()) for group in groups)
    wait_until(f"it counts {present} keys", lambda: cluster.call("DBSIZE") == present)
    assert not cluster.status().get("mismatch"), "replicas have differed"

    wait_until("it is empty", lambda: cluster.call("FLUSHALL"))
    cluster.command(new, "restore", f"--from={backup}").check_returncode()
    load.check(before_backup)
    bundles = sum(it.get("bundles", {}).get("copies", 0) for it in status["servers"])
    return (
        f"killed after {status['moves']} moves, with {bundles} bundled copies and {in_doubt} writes in doubt: none lost"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path, help="the program of an earlier release")
    parser.add_argument("new", type=Path, help="the program to upgrade to")
    parser.add_argument("--runs", type=int, default=3, help="how many clusters to kill [default: %(default)s]")
    parser.add_argument("--servers", type=int, default=24, help="0.7's bundles need 24 [default: %(default)s]")
    parser.add_argument("--port", type=int, default=7840, help="the first of 50 free ports [default: %(default)s]")
    args = parser.parse_args()
    for seed in range(args.runs):
        with scratch_cluster(args.servers, args.port, "adaptive") as cluster:
            print(f"{release(args.old)}, run {seed}: {run(cluster, args.old, args.new, seed)}", flush=True)


if __name__ == "__main__":
    main()

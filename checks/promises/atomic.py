"""Scenarios for commands that span keys: whole, once, in order, and of one instant in a backup.

Most play the faults of a scenario in scenarios.py, with the clients of atomic_load.py in place of that one's own.
"""

import functools
import os
import random
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import atomic_load
import load
import scenarios
from atomic_judge import AtomicJudge, Event
from atomic_load import ACCOUNTS, LIST_SECONDS, LOUD_LISTS, PEGS, SETS, TWINS, Command, Rests, multi
from cluster import Cluster, Process
from harness.waiting import within
from record import Recorder, events, failed, now


class AtomicCluster(Cluster):
    """Its clients of transactions have a record of their own, and a judge of their own."""

    def __init__(self, folder: str, seed: str) -> None:
        super().__init__(folder, seed)
        self.began = now()

    def recorder(self, name: str, *gateways: Process, record: str = "atomic") -> Recorder:
        os.makedirs(folder := f"{self.folder}/{record}", exist_ok=True)
        ports = {it.name: it.port for it in gateways or self.gateways}
        return Recorder(folder, name, ports, random.Random(f"{self.seed}{name}"))

    def recorded(self, record: str = "atomic") -> Iterator[Event]:
        return (Event(*event) for event in events(f"{self.folder}/{record}"))

    def run_apart(self, role: Callable[..., Rests], *gateways: Process, record: str = "atomic", **options: Any) -> None:
        @functools.wraps(role)
        def apart(client: Recorder, *arguments: Any, **options: Any) -> Rests:
            return role(self.recorder(client.name, *gateways, record=record), *arguments, **options)

        self.run(apart, *gateways, **options)

    def open_accounts(self) -> None:
        client = self.recorder("opener", self.gateways[-1])
        assert within(30, lambda: not failed(client.pipeline(atomic_load.first_values())[-1])), "no first values"

    def mixed_load(self, size: int = 200, is_new: bool = True, moves: bool = True, extras: bool = True) -> None:
        self.fill(self.client("loader", self.gateways[-1]), load.REGISTERS + load.LOUD, size)
        self.open_accounts()
        for gateway in self.gateways:
            self.run_apart(atomic_load.appender, gateway, copies=2)
            for role in atomic_load.list_reader, atomic_load.banker, atomic_load.juggler:
                self.run_apart(role, gateway)
        for role in atomic_load.watcher, atomic_load.renewer, atomic_load.scatterer:
            self.run_apart(role, copies=2)
        if extras:
            self.run_apart(atomic_load.archivist)

    def finish(self, keys: Sequence[bytes] = (), at_rest: bool = True) -> None:
        super().finish([*keys, *load.REGISTERS, *load.LOUD], at_rest)
        moments = range(int(self.began) - 2 * LIST_SECONDS, int(now()) + 2 * LIST_SECONDS, LIST_SECONDS)
        reads: list[list[Command]] = [[("MGET", *it)] for it in (*map(atomic_load.lists_at, moments), LOUD_LISTS)]
        reads += [[("MGET", *ACCOUNTS, *PEGS, *TWINS)], multi([("SMEMBERS", key) for key in SETS])]
        client = self.recorder("final", self.gateways[-1])
        for read in reads:
            was_read = within(30, lambda read=read: not failed(client.pipeline(read, whole=True)[-1]))
            assert self.expect("recovers", was_read, f"{read} fails 30 s after all servers are ready"), "unread keys"

    def disturbed(self, gateway: str, start: float, end: float) -> bool:
        return any(name == gateway and a <= end and start <= b + 0.1 for name, a, b in self.disturbances)

    def judge(self) -> None:
        super().judge()
        judge = AtomicJudge(self.tally, self.disturbed)
        for event in self.recorded():
            judge.feed(event)
        judge.finish()

    def expect_no_error(self, check: str, start: float, end: float) -> None:
        """An error is no case at all if the machine itself was half a second late."""
        for event in self.recorded():
            if start <= event.start and event.end <= end and event.commands[0][0] != b"HUDDLE.MOVE":
                errors = [it for it in event.replies if failed(it) and it != "-ERR no such key"]
                if not errors or self.allowed(0, event.start, event.end, slack=0) < 3 * 0.5:
                    self.expect(check, not errors, f"{event}: {event.commands[-1][0]!r} got {errors[:1]}")


def own_clock(process: Process) -> None:
    process.rate = 1


def found_with_copies(c: AtomicCluster, servers: int) -> None:
    """Transactions write lists of which bundles hold copies."""
    gateways = ["", "--threads 2", "", ""]
    c.found(servers, options=f"{scenarios.MANY_MOVES} --read-limit 3000", gateways=gateways, prepare=own_clock)
    c.fill(c.client("loader", c.gateways[-1]), load.REGISTERS + load.LOUD)
    c.open_accounts()
    client = c.recorder("starter", c.gateways[-1])
    client.pipeline(multi([("APPEND", key, client.unique()) for key in LOUD_LISTS]))
    for gateway in c.gateways[:3]:
        c.run_apart(atomic_load.loud_reader, gateway)
    c.run(load.bundler, c.gateways[-1], keys=LOUD_LISTS)
    c.run_apart(atomic_load.appender, is_loud=True)
    c.run_apart(atomic_load.appender, c.gateways[-1], is_loud=True)
    time.sleep(15)


def atomic_frozen(c: AtomicCluster, servers: int = 12) -> None:
    """A gateway freezes with its clock, alone or with all leaders. It thaws cut off, or deaf to revocations."""
    found_with_copies(c, servers)
    peer_ports = ", ".join(str(server.ports[1]) for server in c.servers)
    for turn in range(12):
        frozen = [c.gateways[turn % 3], *(c.cell(cell)[0] for cell in c.cell_numbers() if turn >= 6)]
        c.log("freeze", frozen)
        c.pause(*frozen)
        start = now()
        if turn % 2:
            c.nft(f"add rule ip t cuts ct mark {frozen[0].group} tcp sport {{ {peer_ports} }} drop")
        else:
            c.cut(frozen, c.others(*frozen))
        time.sleep(3)
        for process in frozen:
            c.set_faults(process, frozen=now() - start)
        c.resume(*frozen)
        time.sleep(0.7)
        c.heal()
        c.recover()
        time.sleep(3)
    c.finish()


def atomic_copies(c: AtomicCluster, servers: int = 12) -> None:
    found_with_copies(c, servers)
    c.run_apart(atomic_load.scatterer)
    c.chaos("pause_gateway deaf_gateway cut_gateway kill_gateway split pause_leader_and_gateway kill one_way", 50, 5)
    c.finish()


def atomic_leaders(c: AtomicCluster) -> None:
    """One leader at a time fails. That may cost time, and no error."""
    c.found(9, options=scenarios.MANY_MOVES)
    c.mixed_load(extras=False)
    start = now()
    time.sleep(5)
    calm_until = now()
    for kind in ["kill", "kill", "pause", "cut_from_all"] * 3:
        c.fault(kind, c.rng.choice([0.5, 2, 4]), c.cell()[0])
        c.recover()
        time.sleep(2)
    end = now()
    c.finish()
    c.expect_no_error("no_deadlock", start, calm_until)
    c.expect_no_error("no_error", calm_until, end)


def atomic_locks(c: AtomicCluster) -> None:
    """A gateway that keeps writing the same keys in every cell dies, or is paused. Another then writes them."""
    c.found(9, options="--placement hash")
    c.mixed_load(extras=False)
    keys = [key for cell in c.cell_numbers() for key in c.keys_of(cell, 2)]
    doomed, survivor = c.gateways[0], c.client("drill", c.gateways[-1])

    def locker(client: Recorder, rng: random.Random, cluster: Cluster) -> Rests:
        while True:
            client(*load.mset(client, keys))
            yield 0

    c.run(locker, doomed)
    for down, up in [(c.stop, c.start), (c.pause, c.resume)] * 5:
        time.sleep(1.5)
        down(doomed)
        start = now()
        c.fill(survivor, keys)
        c.in_time("unlocked", 2, start, now(), "the keys of a failed gateway's transaction could be written after")
        up(doomed)
    c.finish(keys)


def atomic_backups(c: AtomicCluster) -> None:
    """Twenty backups are made beside transactions and moves. Each is then restored."""
    c.found(9, options=scenarios.MANY_MOVES)
    c.mixed_load(extras=False)
    keys = [key for cell in c.cell_numbers() for key in c.keys_of(cell, 1)]
    for key in keys:
        c.run(scenarios.probe, c.gateways[0], key=key, writes=True)
    time.sleep(2)
    client, paths, start = c.recorder("archivist"), [f"{c.data}/backup{number}" for number in range(20)], now()
    for path in paths:
        assert atomic_load.back_up(client, c, path), "a backup failed with no fault"
        time.sleep(0.5)
    gap, since, name = max(scenarios.longest_gaps(c, start, now()))
    c.in_time("writes_wait", 1, since, since + gap, f"beside backups, no {name} succeeded for", slack=0.1)
    c.finish(keys)
    for path in paths:
        assert c.ask("FLUSHALL") == "OK"
        done = c.tool("restore", "--gateway", f"127.0.0.1:{c.gateways[-1].port}", "--from", path)
        saved = {key: value for key, value in load.read_backup(path) if not key.startswith(b"lease:")}
        is_equal = not done.returncode and c.ask("MGET", *saved) == list(saved.values())
        c.expect("restored", is_equal, f"the cluster differs from {path} after its restore: {done.stderr[-200:]}")
        client("MGET", *ACCOUNTS, *PEGS, *TWINS)
        client.pipeline(multi([("SMEMBERS", key) for key in SETS]))


BORROWED = ["tangle", "tangled_orders", "reshape", "disks", "crashes", "cuts", "power", "surge"]
ALL: dict[str, Callable[[AtomicCluster], None]] = {
    **{f"atomic_{name}": getattr(scenarios, name) for name in BORROWED},
    **{f"{it.__name__}_wide": functools.partial(it, servers=24) for it in (atomic_copies, atomic_frozen)},
    **{it.__name__: it for it in (atomic_copies, atomic_frozen, atomic_leaders, atomic_locks, atomic_backups)},
}

"""Counts fan-out while a gateway's link is cut, where a capture can't.

Behind a lost packet TCP holds later requests back, so they reach the wire late or never. `shim.c` therefore notes what
each gateway writes to its sockets. That count must always be exact. The capture's must be exact too, except during a
cut, when it may be lower. A cut lasts until TCP has sent or dropped all that it held back.
"""

import contextlib
import functools
import struct
import threading
import time
from pathlib import Path

from cluster import COMEBACK_SECONDS, wait_for
from observer import GROUPS, Observer, compare
from record import Client

HEADER = struct.Struct("=dII")  # as `shim.c` writes it
REST_IN_A_CUT_SECONDS = 0.015  # derived: so that the groups last through a cut of 4 s
MOVE_WAIT_SECONDS = 0.3  # guessed: enough for a move that meets no fault


def socket_writes(path):
    """(Unix time, destination port, payload) for each write that held a probe's key."""
    with open(path, "rb") as file:
        while len(header := file.read(HEADER.size)) == HEADER.size:
            when, port, length = HEADER.unpack(header)
            yield when, port, file.read(length)


def backlogged(ports):
    """The connections to these ports that have bytes which haven't been acknowledged."""
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return {
        (local, remote)
        for _, local, remote, _, queues, *_ in rows
        if int(remote.split(":")[1], 16) in ports and int(queues.split(":")[0], 16)
    }


class SocketObserver(Observer):
    """The gateways must have the shim."""

    def __init__(self, cluster, folder, cells, captures=True):
        self.logs = [gateway.socket_writes for gateway in cluster.gateways]
        self.first_of_cut, self.in_cuts = None, set()  # places in `commands`
        self.mover, self.moving = Client(folder / "record", "probemover"), None  # a key of the move in progress
        super().__init__(cluster, folder, cells, captures)

    @contextlib.contextmanager
    def during_a_cut(self):
        self.first_of_cut = len(self.commands)
        try:
            yield
            waiting = backlogged(self.ports)
            if not wait_for(
                lambda: waiting.intersection_update(backlogged(self.ports)) or not waiting, COMEBACK_SECONDS
            ):
                raise RuntimeError(f"TCP still holds requests back: {waiting}")
        finally:
            self.in_cuts.update(range(self.first_of_cut, len(self.commands) + 1))
            self.first_of_cut = None

    def told_of(self, cut):
        """The same fault, of which this observer is told."""

        @functools.wraps(cut)
        def fault(cluster, rng):
            with self.during_a_cut():
                cut(cluster, rng)

        return fault

    def rest(self):
        """No group is used twice in one cut, or a packet that was held back would be counted for the later query."""
        super().rest()
        while (first := self.first_of_cut) is not None:
            time.sleep(REST_IN_A_CUT_SECONDS)
            if len(self.commands) - first < GROUPS:
                return

    def move(self, gateway, cell, keys):
        """An order can take 15 s, and so outlast a cut. The other groups are read meanwhile."""

        def order():
            self.mover.call(gateway, "HUDDLE.MOVE", cell, *keys)
            self.moving = None

        if self.moving is None:
            self.moving, thread = keys[0], threading.Thread(target=order, daemon=True)
            thread.start()
            thread.join(MOVE_WAIT_SECONDS)

    def read(self, gateway, verb, keys):
        return None if self.moving in keys else super().read(gateway, verb, keys)

    def mismatches(self, captured):
        return compare(self.commands, captured, may_be_fewer=self.in_cuts)

    def mismatches_of_writes(self):
        """Call it after `finish`."""
        counted = [said for at, (_, _, said) in enumerate(self.commands) if at in self.in_cuts and said is not None]
        self.counts["fan-out probes during cuts"] = len(counted)
        writes = (write for log in self.logs for write in socket_writes(log) if write[1] in self.ports)
        return self.breaches + compare(self.commands, writes)


@contextlib.contextmanager
def counting_writes(run, observer):
    try:
        yield observer
    finally:
        captured = observer.finish()
        if observer.tcpdump:
            run.verdicts["an observer counts the same fan-out (5)"] = captured
        run.verdicts["socket writes show the same fan-out (5)"] = observer.mismatches_of_writes()
        run.counts.update(observer.counts)
    run.expect("fan-out was really counted", observer.counts["fan-out probes answered"], str(observer.counts))
    if observer.in_cuts:
        run.expect("fan-out was really counted", observer.counts["fan-out probes during cuts"], "not during a cut")

"""A cluster whose servers' clocks can go wrong, through checks/harness/shim.c."""

import json
import time
from pathlib import Path

from case_rig import FOLDER, connect, run
from fleet import Fleet
from harness import waiting
from harness.client import Error
from harness.shim import Lag, Shim

now = time.monotonic


def bad(reply):
    return isinstance(reply, Error)


def within(seconds, test, gap=0.05):
    return waiting.within(seconds, test, gap)


def run_in_lab(case):
    run(lambda: case(Lab()))


class Lab(Fleet):
    def found(self, servers, *options, gateways=1, clocks=None):
        """`clocks` gives each server's first error in seconds, by its id. Without it, clocks are left alone."""
        self.coordinators, self.clocks = (0, 3, 6) if servers >= 9 else (0, 1, 2), clocks
        self.start_founders(servers, *options, init_options=["--seeds", self.seeds(servers), "--timeout=40"])
        for n in range(gateways):
            self.start_gateway(n)
            assert within(30, lambda: self.ready(self.gateways[-1]))
        assert self.healthy(), "the cluster never came up"
        return self.client()

    def start(self, n):
        if not self.clocks:
            return super().start(n)
        shim = Shim(Path(FOLDER, f"{n}.shim"), Lag(200_000), 1)
        shim.shift_clock(self.clocks(n))
        server = super().start(n, environment=shim.environment)
        server.shim = shim
        return server

    def client(self, gateway=0, timeout=40):
        return connect(self.port(gateway), timeout)

    def set_clock(self, server, seconds):
        server.shim.shift_clock(seconds)

    def status(self):
        with self.client() as client:
            reply = client("HUDDLE.STATUS")
        if not bad(reply):
            self.last = json.loads(reply)
            return self.last

    def healthy(self, seconds=60):
        def test():
            it = self.status()
            return (
                it
                and it["cells"]
                and it["coordinator"]["up"]
                and all(c["health"] == "healthy" for c in it["cells"])
                and all(self.ready(self.servers[i]) for c in it["cells"] for i in c["servers"])
            )

        return within(seconds, test, 0.2)

    def cell(self, number):
        """Its servers, the leader first."""
        it = next(c for c in (self.status() or self.last)["cells"] if c["id"] == number)
        return [self.servers[i] for i in sorted(it["servers"], key=lambda i: i != it["leader"])]

    def keys_of(self, cell, count, prefix="k"):
        names = [f"{prefix}{i}" for i in range(count * len(self.servers) // 2 + 200)]
        with self.client() as client:
            return [name for name, owner in zip(names, client("HUDDLE.LOCATE", *names), strict=False) if owner == cell][
                :count
            ]

"""The cluster and the client that the cases of this folder are given. `run.py` runs the cases."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from itertools import pairwise
from pathlib import Path
from typing import Any

from harness import client, recovering, waiting
from harness.client import Error as Error
from harness.launcher import Launcher, Process
from harness.shim import Lag, Shim

HUDDLE = os.environ.get("HUDDLE", "target/release/huddle")
BASE_PORT = 20000
SERVERS_MAX = 25

# A server's id, or any other process's name.
Name = int | str


def within(seconds: float, condition: Callable[[], object]) -> bool:
    return bool(waiting.within(seconds, condition, 0.2))


class Client(client.Client):
    no_delay = False

    def __init__(self, port: int, host: str = "127.0.0.1") -> None:
        super().__init__(f"{host}:{port}", 120, self.no_delay)

    def status(self) -> Any:
        reply = self("HUDDLE.STATUS")
        return None if isinstance(reply, Error) else json.loads(reply)

    def wait_for_cells(self, count: int, seconds: float = 60) -> None:
        def are_healthy() -> bool:
            cells = (self.status() or {}).get("cells", [])
            return len(cells) == count and all(c["health"] == "healthy" and c["stage"] == "active" for c in cells)

        assert within(seconds, are_healthy), f"no {count} healthy cells after {seconds} s"
        time.sleep(1)

    def keys_of(self, cell: int, count: int, cells: int) -> list[str]:
        names = [f"k{i}" for i in range(count * cells * 11 // 10 + 100)]
        owners = [owner for i in range(0, len(names), 4000) for owner in self("HUDDLE.LOCATE", *names[i : i + 4000])]
        return [name for name, owner in zip(names, owners, strict=False) if owner == cell][:count]

    def fill(self, keys: Sequence[object], value: str | bytes) -> None:
        step = max(1, (1 << 19) // len(value))

        def save(part: Sequence[object]) -> None:
            assert within(30, lambda: self("MSET", *[word for key in part for word in (key, value)]) == "OK")

        for i in range(0, len(keys), step):
            save(keys[i : i + step])


class Cluster(Launcher):
    """Servers 0 to 2 host the coordinator. Gateways are numbered from 1."""

    client_type = Client
    cluster_id = "any"

    def __init__(self, folder: str) -> None:
        super().__init__(HUDDLE, folder)
        self.processes: dict[Name, subprocess.Popen[bytes]] = {}
        self.options: list[object] = []
        self.gateways = 0
        # What every process is given from now on, gateways too.
        self.common_options: list[object] = []
        self.environment: Callable[[Name], dict[str, str]] = lambda name: {}

    def address(self, server: int, is_for_peers: bool = False) -> str:
        return f"127.0.0.1:{BASE_PORT + 2 * server + is_for_peers}"

    def seeds(self, servers: Iterable[int]) -> str:
        return ",".join(self.address(server, is_for_peers=True) for server in servers)

    def data(self, server: Name) -> str:
        return f"{self.folder}/{server}"

    def found(self, servers: int, *options: object) -> Client:
        """Starts a new cluster, and returns a client of it."""
        self.options = ["--founders", servers, *options]
        self.start(*range(servers))
        self.tool("init", "--seeds", self.seeds(range(3)), timeout=None).check_returncode()
        first = self.gateway(range(servers))
        first.wait_for_cells(servers // 3)
        return first

    def launch(self, name: Name, process: Process) -> None:
        process.environment = self.environment(name)
        self.processes[name] = process.start(*self.common_options)

    def spawn(self, name: Name, *words: object) -> None:
        self.launch(name, self.new_process(name, *words))

    def start(self, *servers: int, extra: Sequence[object] = ()) -> None:
        options = "--coordinators", ",".join(f"{i}={self.seeds([i])}" for i in range(3)), *self.options, *extra
        for i in servers:
            self.launch(i, self.new_server(i, i, self.data(i), self.address(i), self.seeds([i]), *options))

    def start_gateway(self, seeds: Iterable[int], *options: object) -> tuple[str, int]:
        """Gives its name and its port, and doesn't wait for it."""
        self.gateways += 1
        name, port = f"gateway-{self.gateways}", BASE_PORT + 50 + self.gateways
        process = self.new_gateway(name, f"127.0.0.1:{port}", self.seeds(seeds), *options, cluster_id=self.cluster_id)
        self.launch(name, process)
        return name, port

    def gateway(self, seeds: Iterable[int], *options: object) -> Client:
        name, port = self.start_gateway(seeds, *options)
        for _ in range(200):
            with contextlib.suppress(OSError):
                return self.client_type(port)
            time.sleep(0.05)
        raise ConnectionError(f"{name} doesn't listen")

    def recover(self, *servers: int, **options: Any) -> recovering.Plan:
        """Applies the plan of `huddle recover` for these servers, or else for all that run, and returns it."""
        answering = servers or [name for name in self.processes if isinstance(name, int)]
        return recovering.recover(HUDDLE, self.seeds(answering), answering, **options)

    def stop(self, *names: Name, how: int = signal.SIGKILL) -> None:
        for name in names:
            self.processes[name].send_signal(how)
        for name in names:
            self.processes.pop(name).wait()

    def wipe(self, *servers: int) -> None:
        for server in servers:
            shutil.rmtree(self.data(server), ignore_errors=True)


def longest_gap(probe: Callable[[], object], action: Callable[[], object]) -> float:
    """The longest time for which `probe` never succeeded while `action` ran."""
    successes, done = [time.monotonic()], threading.Event()

    def repeat() -> None:
        while not done.wait(0.01):
            if probe():
                successes.append(time.monotonic())

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        action()
    finally:
        done.set()
        thread.join()
    return max(b - a for a, b in pairwise([*successes, time.monotonic()]))


def with_shims(cluster: Cluster, slow_ms: int = 0, clock_rate: float | None = None) -> list[Shim]:
    """Gives a shim to each server that is started from now on, and returns them by id."""
    shims = [Shim(Path(cluster.folder, f"{i}.shim"), Lag(1000 * slow_ms), clock_rate) for i in range(SERVERS_MAX)]
    cluster.environment = lambda name: shims[name].environment if isinstance(name, int) else {}
    return shims


def touch(path: str) -> None:
    Path(path).touch()


def roles(client: Client, cell: int) -> list[int]:
    """The cell's leader, and then its followers."""
    seated = [it for it in client.status()["servers"] if it["cell"] == cell]
    return [it["id"] for it in sorted(seated, key=lambda it: not it["leads"])]


def is_ready(client: Client, server: int) -> bool:
    return any(it["id"] == server and it.get("ready") for it in (client.status() or {}).get("servers", []))

"""A cluster of real processes on loopback, in which each process may run another release."""

import json
import shutil
import signal
import subprocess
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory
from types import TracebackType
from typing import Any, Self

from harness.client import GatewayError, TextClient
from harness.launcher import Launcher, Process
from harness.waiting import within

NAME = "fixture"
COORDINATORS = (0, 1, 3)
SERVERS_MAX = 9
PATIENCE_SECONDS = 120
# After this long a dead server is excluded, and a dead cell may be written off.
SILENCE_SECONDS = 12
FAILURES = (GatewayError, ConnectionError, TimeoutError)


def wait_until(what: str, holds: Callable[[], object], pause: float = 0.05) -> Any:
    """The first true result. An error from a gateway counts as "not yet"."""

    def holds_now() -> object:
        try:
            return holds()
        except FAILURES:
            return False

    if not (result := within(PATIENCE_SECONDS, holds_now, pause)):
        raise TimeoutError(f"gave up waiting until {what}")
    return result


def release(program: Path) -> str:
    """Such as "0.5"."""
    return ".".join(subprocess.check_output([program, "--version"], text=True).split()[1].split(".")[:2])


class Cluster(Launcher):
    """Takes 20 ports or more from `first_port` on. Leaving a `with` block kills its processes."""

    folder: Path

    def __init__(self, folder: Path, servers: int, first_port: int, placement: str = "hash") -> None:
        super().__init__("", folder)
        self.ids, self.first_port, self.placement = range(servers), first_port, placement
        self.servers: dict[int, subprocess.Popen[bytes]] = {}
        self.gateways: dict[int, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: object, error: object, trace: TracebackType | None) -> None:
        self.stop_all()

    def address(self, server: int) -> str:
        return f"127.0.0.1:{self.first_port + 2 * server}"

    def peer_address(self, server: int) -> str:
        return f"127.0.0.1:{self.first_port + 2 * server + 1}"

    def gateway_port(self, gateway: int) -> int:
        return self.first_port + 2 * max(SERVERS_MAX, len(self.ids)) + gateway

    def data_folder(self, server: int) -> Path:
        return self.folder / f"server-{server}"

    def log(self, name: str) -> str:
        return (self.folder / f"{name}.log").read_text()

    def identity(self, server: int) -> dict[str, Any]:
        return dict(json.loads((self.data_folder(server) / "identity").read_text().splitlines()[0]))

    def spawn(self, program: Path, process: Process) -> subprocess.Popen[bytes]:
        """Its log has only its latest run."""
        process.command[0] = program
        process.log.write_bytes(b"")
        return process.start("--threads=1")

    def start(self, program: Path, servers: Iterable[int], *options: str) -> None:
        hosts = ",".join(f"{host}={self.peer_address(host)}" for host in COORDINATORS)
        words = [f"--cluster={NAME}", f"--coordinators={hosts}", f"--founders={len(self.ids)}"]
        words.append(f"--placement={self.placement}")
        for server in servers:
            places = str(self.data_folder(server)), self.address(server), self.peer_address(server)
            process = self.new_server(f"server-{server}", server, *places, *words, *options)
            self.servers[server] = self.spawn(program, process)

    def start_gateway(self, program: Path, gateway: int = 0) -> None:
        seeds, address = ",".join(map(self.peer_address, self.ids)), f"127.0.0.1:{self.gateway_port(gateway)}"
        cluster_id = self.identity(0)["affiliation"]["Member"]
        process = self.new_gateway(f"gateway-{gateway}", address, seeds, cluster_id=f"{cluster_id:016x}")
        self.gateways[gateway] = self.spawn(program, process)

    def found(self, program: Path) -> None:
        self.start(program, self.ids)
        init = [str(program), "init", f"--seeds={self.peer_address(0)}", f"--cluster={NAME}", "--listen-for=0"]
        subprocess.run([*init, f"--timeout={PATIENCE_SECONDS}"], check=True, capture_output=True)
        wait_until("server 0 has joined", lambda: "Member" in self.identity(0)["affiliation"])
        self.start_gateway(program)
        self.wait_healthy()

    def stop(self, servers: Iterable[int], how: signal.Signals = signal.SIGKILL) -> None:
        end([self.servers.pop(server) for server in list(servers)], how)

    def stop_all(self, how: signal.Signals = signal.SIGKILL) -> None:
        self.stop(self.servers, how)
        self.stop_gateways(self.gateways, how)

    def stop_gateways(self, gateways: Iterable[int], how: signal.Signals) -> None:
        end([self.gateways.pop(gateway) for gateway in list(gateways)], how)

    def send(self, servers: Iterable[int], what: signal.Signals) -> None:
        for server in servers:
            self.servers[server].send_signal(what)

    def lose(self, servers: list[int]) -> None:
        self.stop(servers)
        for server in servers:
            shutil.rmtree(self.data_folder(server))

    def connect(self, database: int = 0, gateway: int = 0) -> TextClient:
        client = TextClient(f"127.0.0.1:{self.gateway_port(gateway)}", 30)
        if database:
            client("SELECT", database)
        return client

    def call(self, *words: object, database: int = 0, gateway: int = 0) -> Any:
        with self.connect(database, gateway) as client:
            return client(*words)

    def call_patiently(self, *words: object) -> Any:
        """The first reply that is no error. Disks that stall may keep any call from being answered in time."""
        return wait_until(f"{words[0]} is answered", lambda: [self.call(*words)])[0]

    def command(self, program: Path, *words: str) -> subprocess.CompletedProcess[str]:
        return self.tool(*words, f"--gateway=127.0.0.1:{self.gateway_port(0)}", program=program, timeout=None)

    def status(self) -> dict[str, Any]:
        return dict(json.loads(self.call("HUDDLE.STATUS")))

    def full_status(self) -> dict[str, Any]:
        """The first that has the coordinator's view, and in which that hears every server."""

        def if_full() -> object:
            status = self.status()
            return status["coordinator"]["up"] and all(it["program"] for it in status["servers"]) and status

        return dict(wait_until("the coordinator hears every server", if_full))

    def wait_healthy(self) -> None:
        def is_healthy() -> bool:
            status = self.status()
            cells = all(cell["health"] == "healthy" and cell["stage"] != "new" for cell in status["cells"])
            return cells and status["coordinator"]["up"] and not status.get("recovery")

        wait_until("the cluster is healthy", is_healthy)


@contextmanager
def scratch_cluster(servers: int, first_port: int, placement: str = "hash") -> Iterator[Cluster]:
    """Its folder is temporary, so a failure prints the end of each log."""
    with TemporaryDirectory() as scratch, Cluster(Path(scratch), servers, first_port, placement) as cluster:
        try:
            yield cluster
        except BaseException:
            for log in sorted(Path(scratch).glob("*.log")):
                print(*(f"{log.stem}: {line}" for line in log.read_text().splitlines()[-6:]), sep="\n")
            raise


def end(processes: list[subprocess.Popen[bytes]], how: signal.Signals) -> None:
    for process in processes:
        process.send_signal(how)
    for process in processes:
        process.wait(PATIENCE_SECONDS)

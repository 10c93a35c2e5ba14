"""A cluster in which server N is in zone N modulo 3."""

import signal

from case_rig import connect, until
from fleet import Fleet
from harness.client import Client
from harness.launcher import Process


class Cluster(Fleet):
    def __init__(self, servers: int, environments: list[dict[str, str]] | None = None) -> None:
        super().__init__()
        self.environments = environments
        self.start_founders(servers, "--threads=1", init_options=["--seeds", self.peer(0), "--timeout=60"])
        self.start_gateway(0, "--threads=1", seeds=3)
        self.wait_for(*self.servers, *self.gateways)

    def start(self, n: int, *more: object, environment: dict[str, str] | None = None) -> Process:
        environment = self.environments[n] if self.environments else environment
        return super().start(n, f"--domain=zone-{n % 3}", *more, environment=environment)

    def wait_for(self, *processes: Process) -> None:
        for process in processes:
            until(f"{process} is ready", lambda process=process: self.ready(process), gap=0.05)

    def restart(self, *numbers: int) -> None:
        self.kill(*(self.servers[n] for n in numbers), how=signal.SIGTERM)
        self.wait_for(*[self.start(n) for n in numbers])

    def client(self) -> Client:
        return connect(self.port(), 20)

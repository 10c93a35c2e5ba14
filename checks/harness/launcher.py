"""Starts servers and gateways, one by one or with `huddle up`."""

import contextlib
import http.client
import json
import os
import signal
import ssl
import subprocess
import urllib.request
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any


def page(url: str, timeout: float, tls: ssl.SSLContext | None = None, **headers: str) -> str | None:
    """None if there is no answer, or its status is an error."""
    request = urllib.request.Request(url, headers=headers)
    try:
        return str(urllib.request.urlopen(request, timeout=timeout, context=tls).read().decode())
    except (OSError, http.client.HTTPException):
        return None


@dataclass(eq=False, repr=False)
class Process:
    """A server or a gateway. Any field may be changed before its next start."""

    name: str
    command: list[Any]
    log: Path
    address: str = ""
    peer_address: str = ""
    http: str = ""
    dir: str = ""
    # The Unix group, by which a firewall knows the connections that it opens.
    group: int | None = None
    environment: dict[str, str] = field(default_factory=dict)
    pid: int = 0
    # None as long as the process is the one that `huddle up` started.
    child: subprocess.Popen[bytes] | None = None

    def __repr__(self) -> str:
        return self.name

    def start(self, *more: object) -> subprocess.Popen[bytes]:
        command, environment = [str(word) for word in (*self.command, *more)], os.environ | self.environment
        with self.log.open("a") as log:
            self.child = subprocess.Popen(command, stdout=log, stderr=log, group=self.group, env=environment)
        self.pid = self.child.pid
        return self.child

    def is_running(self) -> bool:
        if self.child:
            return self.child.poll() is None
        try:  # Comparing the command makes sure that the id hasn't gone to a stranger.
            return self.http.encode() in Path(f"/proc/{self.pid}/cmdline").read_bytes()
        except OSError:
            return False

    def send(self, number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            if self.is_running():
                os.kill(self.pid, number)


class Launcher:
    """Describes the processes of a cluster, for the check to start. Their logs go into `folder`."""

    process_type = Process

    def __init__(self, program: str | Path, folder: str | Path) -> None:
        self.program, self.folder = program, folder

    def new_process(self, name: object, *words: object, **fields: Any) -> Process:
        return self.process_type(str(name), [self.program, *words], Path(self.folder, f"{name}.log"), **fields)

    def new_server(self, name: object, number: int, data: str, address: str, peer: str, *options: object) -> Process:
        words = "server", "--id", number, "--dir", data, "--listen", address, "--peer-listen", peer, *options
        return self.new_process(name, *words, address=address, peer_address=peer, dir=data)

    def new_gateway(self, name: object, address: str, seeds: str, *options: object, cluster_id: str = "any") -> Process:
        words = "gateway", f"--cluster-id={cluster_id}", "--seeds", seeds, "--listen", address, *options
        return self.new_process(name, *words, address=address)

    def tool(
        self, *words: object, program: str | Path | None = None, timeout: float | None = 120
    ) -> subprocess.CompletedProcess[str]:
        """Runs a command of the program to its end."""
        command = [program or self.program, *map(str, words)]
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout, check=False)


class NotUpError(RuntimeError):
    """`huddle up` ended before its cluster was ready."""


class Up:
    """A cluster that `command`, a call of `huddle up`, starts in `folder`."""

    process_type = Process

    def __init__(self, command: Sequence[object], folder: Path) -> None:
        self.folder, words = folder, [*map(str, command), f"--dir={folder}"]
        with open(f"{folder}.log", "w") as log:
            self.up = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=log)
        assert self.up.stdout
        if not self.up.stdout.readline().startswith(b"ready"):
            raise NotUpError(f"the cluster didn't start: see {folder}.log")
        manifest = json.loads((folder / "cluster.json").read_text())
        self.servers = [self.adopt(f"server-{entry['id']}", entry) for entry in manifest["servers"]]
        self.gateways = [self.adopt(f"gateway-{place}", entry) for place, entry in enumerate(manifest["gateways"])]

    def adopt(self, name: str, entry: dict[str, Any]) -> Process:
        fields = {key: entry[key] for key in ("address", "peer_address", "http", "dir", "pid") if key in entry}
        return self.process_type(name, entry["command"], self.folder / "logs" / f"{name}.log", **fields)

    def close(self) -> None:
        for process in self.servers + self.gateways:
            process.send(signal.SIGKILL)
        self.up.terminate()
        self.up.wait()

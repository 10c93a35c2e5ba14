"""A cluster started by `huddle up`, and ways to break its processes and their folders."""

import http.client
import json
import os
import shutil
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

from record import Connection, GatewayError, credentials

COMEBACK_SECONDS = 60


def wait_for(condition, seconds):
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            return False
        time.sleep(0.1)
    return True


class Process:
    """A server or a gateway, as `cluster.json` describes it."""

    def __init__(self, entry, name, logs):
        self.name, self.command, self.pid = name, entry["command"], entry["pid"]
        self.address, self.http, self.dir = entry["address"], entry["http"], entry.get("dir")
        self.peer_address = entry.get("peer_address")
        self.log = logs / f"{name}.log"
        self.child = self.group = None
        self.damages = 0  # how often the audit has damaged its files

    def is_running(self):
        if self.child:
            return self.child.poll() is None
        try:  # comparing the command makes sure that the id hasn't gone to a stranger
            return self.http.encode() in Path(f"/proc/{self.pid}/cmdline").read_bytes()
        except OSError:
            return False

    def send(self, number):
        if self.is_running():
            os.kill(self.pid, number)

    def stop(self, number=signal.SIGKILL):
        self.send(number)
        wait_for(lambda: not self.is_running(), 20)
        time.sleep(0.2)  # its other threads may hold the ports a little longer

    def start(self, *more):
        with open(self.log, "a") as log:
            self.child = subprocess.Popen(self.command + list(more), stdout=log, stderr=log, group=self.group)
        self.pid = self.child.pid

    def get(self, path):
        tls, password = credentials()
        url = f"{'https' if '--tls-key' in self.command else 'http'}://{self.http}{path}"
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {password}"} if password else {})
        try:
            return urllib.request.urlopen(request, timeout=2, context=tls).read().decode()
        except (OSError, http.client.HTTPException):
            return None

    def metric(self, name):
        """None if the process doesn't answer."""
        lines = (self.get("/metrics") or "").splitlines()
        return next((float(line.split()[1]) for line in lines if line.startswith(name + " ")), None)

    def is_ready(self):
        return self.get("/ready") is not None

    def files(self):
        return [path for path in Path(self.dir).rglob("*") if path.is_file()]

    def wipe(self):
        shutil.rmtree(self.dir)

    def back_up(self):
        self.send(signal.SIGSTOP)
        time.sleep(0.1)
        shutil.rmtree(self.dir + ".old", ignore_errors=True)
        subprocess.run(["cp", "-a", self.dir, self.dir + ".old"], check=True)
        self.send(signal.SIGCONT)

    def roll_back(self):
        self.wipe()
        os.rename(self.dir + ".old", self.dir)

    def flip_bits(self, rng):
        """Damages a few bytes of every file, within the part that has been written."""
        self.damages += 1
        for path in self.files():
            written = len(path.read_bytes().rstrip(b"\0"))
            if written and not path.name.endswith("lock") and (written > 1000 or rng.random() < 0.1):
                with open(path, "r+b") as file:
                    for _ in range(rng.choice([1, 3, 30])):
                        at = rng.randrange(written)
                        byte = os.pread(file.fileno(), 1, at)[0] ^ 1 << rng.randrange(8)
                        os.pwrite(file.fileno(), bytes([byte]), at)

    def cut_logs(self, rng):
        """Loses the end of each log, as a disk that lied about syncing would."""
        self.damages += 1
        for path in self.files():
            if path.suffix == ".raftlog":
                os.truncate(path, int(len(path.read_bytes().rstrip(b"\0")) * rng.uniform(0.7, 1)))


class Cluster:
    def __init__(self, program, folder, port, arguments):
        self.folder, self.servers, self.gateways = folder, [], []
        command = [program, "up", "--dir", folder, "--port", port, *arguments]
        with open(f"{folder}.log", "w") as log:
            self.up = subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, stderr=log)
        if not self.up.stdout.readline().startswith(b"ready"):
            raise RuntimeError(f"the cluster didn't start: see {folder}.log")
        manifest, logs = json.loads((folder / "cluster.json").read_text()), folder / "logs"
        self.servers = [Process(entry, f"server-{entry['id']}", logs) for entry in manifest["servers"]]
        self.gateways = [Process(entry, f"gateway-{n}", logs) for n, entry in enumerate(manifest["gateways"])]

    def close(self):
        for process in self.servers + self.gateways:
            process.send(signal.SIGKILL)
        self.up.terminate()
        self.up.wait()

    def call(self, *words):
        """An operator's command, repeated until it is accepted."""
        for _ in range(60):
            try:
                return Connection(self.gateways[0].address).call(list(map(str, words)))
            except (OSError, GatewayError) as error:
                failure = error
                time.sleep(0.5)
        raise RuntimeError(f"{words[:3]} failed: {failure}")

    def status(self):
        return json.loads(self.call("HUDDLE.STATUS"))

    def cells(self):
        """Each active cell's servers, its leader first."""
        return {
            cell["id"]: [self.servers[n] for n in sorted(cell["servers"], key=lambda n: n != cell["leader"])]
            for cell in self.status()["cells"]
            if cell["stage"] == "active"
        }

    def coordinators(self):
        return [self.servers[n] for n in self.status()["coordinator"]["servers"]]

    def laggards(self):
        """The processes that have died, or should be ready and aren't."""
        seated = [server for cell in self.cells().values() for server in cell]
        dead = [process for process in self.servers + self.gateways if not process.is_running()]
        names = [f"{process.name} (ended: {process.child and process.child.returncode})" for process in dead]
        names += [process.name for process in seated + self.gateways if not process.is_ready()]
        return names + ([] if self.status()["coordinator"]["up"] else ["the coordinator"])

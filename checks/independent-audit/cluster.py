"""A cluster started by `huddle up`, and ways to break its processes and their folders."""

import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from record import Connection, GatewayError, credentials
from harness import launcher
from harness.waiting import within

COMEBACK_SECONDS = 60


def wait_for(condition, seconds):
    return bool(within(seconds, condition))


class Process(launcher.Process):
    damages = 0  # how often the audit has damaged its files

    def stop(self, number=signal.SIGKILL):
        self.send(number)
        wait_for(lambda: not self.is_running(), 20)
        time.sleep(0.2)  # its other threads may hold the ports a little longer

    def get(self, path):
        tls, password = credentials()
        url = f"{'https' if '--tls-key' in self.command else 'http'}://{self.http}{path}"
        return launcher.page(url, 2, tls, **({"Authorization": f"Bearer {password}"} if password else {}))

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


class Cluster(launcher.Up):
    process_type = Process

    def __init__(self, program, folder, port, arguments):
        super().__init__([program, "up", "--port", port, *arguments], folder)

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

"""Starts a Huddle cluster and a Redis, and talks to both in raw RESP."""

import contextlib
import glob
import json
import multiprocessing
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path


class Err(str):
    def __repr__(self):
        return f"error({str.__repr__(self[:200])})"


def encode(commands):
    out = []
    for command in commands:
        out.append(b"*%d\r\n" % len(command))
        for word in command:
            word = word if isinstance(word, bytes) else str(word).encode()
            out.append(b"$%d\r\n%s\r\n" % (len(word), word))
    return b"".join(out)


class Conn:
    def __init__(self, port, timeout=30):
        self.s = socket.create_connection(("127.0.0.1", port), timeout=timeout)
        self.s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.f = self.s.makefile("rb")

    def read(self):
        line = self.f.readline()
        if not line:
            raise ConnectionError("closed")
        kind, rest = line[:1], line[1:-2]
        if kind == b"+":
            return rest.decode("latin1")
        if kind == b"-":
            return Err(rest.decode("latin1"))
        if kind == b":":
            return int(rest)
        if kind == b",":
            return float(rest)
        if kind == b"_":
            return None
        if kind in b"#(":
            return (kind, rest)
        n = int(rest)
        if n < 0:
            return None
        if kind in b"$=":
            return self.f.read(n + 2)[:-2]
        return [self.read() for _ in range(n * (2 if kind == b"%" else 1))]

    def send(self, commands):
        self.s.sendall(encode(commands))

    def pipe(self, commands):
        self.send(commands)
        return [self.read() for _ in commands]

    def multi(self, commands):
        return self.pipe([["MULTI"], *commands, ["EXEC"]])[-1]

    def __call__(self, *command):
        return self.pipe([command])[0]


class Rig:
    """`huddle up` with gateways from port 6400, and a Redis on port 6500."""

    def __init__(self, servers=6, *options):
        self.folder = tempfile.mkdtemp()
        self.program = os.path.abspath(os.environ["HUDDLE"])
        self.command = [
            self.program,
            "up",
            "--servers",
            str(servers),
            "--dir",
            f"{self.folder}/h",
            "--port",
            "6400",
            *options,
        ]
        self.children = []
        self.spawn([os.environ.get("REDIS", "redis-server"), "--port", "6500", "--save", ""])
        self.start()

    def spawn(self, command):
        with open(f"{self.folder}/own.log", "a") as log:
            self.children.append(subprocess.Popen(command, stdout=log, stderr=log, cwd=self.folder))
        return self.children[-1]

    def start(self, seconds=60):
        self.up, end = self.spawn(self.command), time.time() + seconds
        while time.time() < end and self.up.poll() is None:
            with contextlib.suppress(OSError, ValueError):
                self.h, self.r = Conn(6400), Conn(6500)
                if self.h("DEL", *[f"probe{it}" for it in range(40)]) == 0:
                    self.manifest = json.loads(Path(f"{self.folder}/h/cluster.json").read_text())
                    if not self.dead():
                        return
            time.sleep(0.1)
        raise RuntimeError("the cluster didn't start")

    def processes(self):
        return self.manifest["servers"] + self.manifest["gateways"]

    def dead(self):
        def runs(pid):
            with contextlib.suppress(OSError):
                return bool(open(f"/proc/{pid}/cmdline").read())

        return [f"server {it['id']}" if "id" in it else "gateway" for it in self.processes() if not runs(it["pid"])]

    def kill_all(self):
        for it in self.processes():
            with contextlib.suppress(OSError):
                if self.program in Path(f"/proc/{it['pid']}/cmdline").read_text():
                    os.kill(it["pid"], signal.SIGKILL)
        self.up.terminate()
        self.up.wait()

    def panics(self):
        found = []
        for path in glob.glob(f"{self.folder}/h/logs/*") + [f"{self.folder}/own.log"]:
            lines = Path(path).read_text(errors="replace").splitlines()
            marks = "panicked", "memory allocation", "overflowed its stack"
            found += [
                f"{os.path.basename(path)}: {' '.join(lines[at : at + 2])[:300]}"
                for at, line in enumerate(lines)
                if any(it in line for it in marks)
            ]
        return found

    def close(self):
        self.kill_all()
        for child in self.children:
            child.kill()
            child.wait()
        shutil.rmtree(self.folder, ignore_errors=True)


class Bystanders:
    """Other clients, each in a process of its own, that repeat one command and note how it fares."""

    def __init__(self, command, count=1):
        self.stop, self.results = multiprocessing.Event(), multiprocessing.Queue()
        self.all = [multiprocessing.Process(target=self.run, args=(command,), daemon=True) for _ in range(count)]
        for process in self.all:
            process.start()
            time.sleep(0.1)

    def run(self, command):
        client, last, longest, errors = Conn(6400, 150), time.time(), 0, []
        while True:
            is_last, reply = self.stop.is_set(), client(*command)
            longest = max(longest, time.time() - last)
            if isinstance(reply, Err) and longest < 100:
                errors.append(str(reply))
            elif is_last:
                return self.results.put((longest, errors))
            else:
                last = time.time()
            time.sleep(0.01)

    def end(self):
        """Waits until the command works. Returns the longest time without a good reply, and the errors."""
        self.stop.set()
        results = [self.results.get(timeout=160) for _ in self.all]
        return max(it[0] for it in results), [error for it in results for error in it[1]]


def peak_mib(pid):
    return next(int(line.split()[1]) for line in open(f"/proc/{pid}/status") if "VmHWM" in line) >> 10


def case(judge, servers=6, *options):
    """`judge(rig, is_control)` returns whether all is well, and what it saw."""
    try:
        with contextlib.closing(Rig(servers, *options)) as rig:
            is_well, seen = judge(rig, "--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"the set-up broke: {error!r}")
        sys.exit(2)
    print(seen)
    sys.exit(0 if is_well else 1)

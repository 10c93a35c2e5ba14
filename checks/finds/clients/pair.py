"""Starts a Huddle cluster and a Redis, and talks to both in raw RESP."""

import contextlib
import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path


class Err(str):
    pass


class Conn:
    def __init__(self, port):
        self.s = socket.create_connection(("127.0.0.1", port), timeout=30)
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

    def pipe(self, commands):
        out = []
        for command in commands:
            out.append(b"*%d\r\n" % len(command))
            for word in command:
                word = word if isinstance(word, bytes) else str(word).encode()
                out.append(b"$%d\r\n%s\r\n" % (len(word), word))
        self.s.sendall(b"".join(out))
        return [self.read() for _ in commands]

    def __call__(self, *command):
        return self.pipe([command])[0]


@contextlib.contextmanager
def pair(*options):
    folder = tempfile.mkdtemp()
    quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, cwd=folder)
    programs = [
        subprocess.Popen(
            [os.path.abspath(os.environ["HUDDLE"]), "up", "--servers", "9", "--dir", "h", "--port", "6400", *options],
            **quiet,
        ),
        subprocess.Popen([os.environ.get("REDIS", "redis-server"), "--port", "6500", "--save", ""], **quiet),
    ]
    try:
        for _ in range(300):
            with contextlib.suppress(OSError):
                huddle, redis = Conn(6400), Conn(6500)
                if huddle("DEL", *range(40)) == 0:
                    break
            time.sleep(0.1)
        else:
            print("the cluster didn't start")
            sys.exit(2)
        yield huddle, redis
    finally:
        for program in programs:
            program.terminate()
        for program in programs:
            program.wait()
        shutil.rmtree(folder, ignore_errors=True)


def descendants(pid):
    for task in os.listdir(f"/proc/{pid}/task"):
        for child in Path(f"/proc/{pid}/task/{task}/children").read_text().split():
            yield int(child)
            yield from descendants(child)


def servers_of(huddle, key):
    """The process ids of the three servers that own a key."""
    cell = huddle("HUDDLE.LOCATE", key)[0]
    ids = next(it["servers"] for it in json.loads(huddle("HUDDLE.STATUS"))["cells"] if it["id"] == cell)
    for pid in descendants(os.getpid()):
        words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        if "server" in words and int(words[words.index("--id") + 1]) in ids:
            yield pid

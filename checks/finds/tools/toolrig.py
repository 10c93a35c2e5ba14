"""What the scripts beside this file share: a small cluster, Redis servers, and the data tools."""

import atexit
import json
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

HUDDLE = os.environ.get("HUDDLE", "huddle")
REDIS = os.environ.get("REDIS_SERVER", "redis-server")
CONTROL = "--control" in sys.argv
FOLDER = tempfile.mkdtemp(prefix="huddle-tools-")
STARTED = []


class Refused(Exception):
    """An error reply."""


class Client:
    def __init__(self, port, database=0):
        self.port = port
        self.socket = socket.create_connection(("127.0.0.1", port), 60)
        self.file = self.socket.makefile("rb")
        if database:
            self("SELECT", database)

    def __call__(self, *words):
        return self.many([words])[0]

    def many(self, commands, raises=True):
        commands, replies = list(commands), []
        for start in range(0, len(commands), 500):
            some, parts = commands[start : start + 500], []
            for words in some:
                parts.append(b"*%d\r\n" % len(words))
                for word in words:
                    word = word if isinstance(word, bytes) else str(word).encode()
                    parts.append(b"$%d\r\n%s\r\n" % (len(word), word))
            self.socket.sendall(b"".join(parts))
            replies += [self.reply() for _ in some]
        for reply in replies:
            if raises and isinstance(reply, Refused):
                raise reply
        return replies

    def reply(self):
        line = self.file.readline()
        if not line:
            raise ConnectionError("closed")
        kind, rest = line[:1], line[1:-2]
        if kind == b"+":
            return rest.decode()
        if kind == b"-":
            return Refused(rest.decode(errors="replace"))
        if kind == b":":
            return int(rest)
        if int(rest) < 0:
            return None
        return self.file.read(int(rest) + 2)[:-2] if kind == b"$" else [self.reply() for _ in range(int(rest))]


def until(what, holds, seconds=40):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        try:
            if result := holds():
                return result
        except (OSError, Refused):
            pass
        time.sleep(0.05)
    raise TimeoutError(f"gave up waiting until {what}")


def spawn(*words, environment=None):
    path = f"{FOLDER}/{len(STARTED)}.log"
    with open(path, "w") as log:
        words, variables = list(map(str, words)), os.environ | (environment or {})
        process = subprocess.Popen(words, stdout=log, stderr=log, start_new_session=True, env=variables)
    process.output = lambda: Path(path).read_text(errors="replace")
    STARTED.append(process)
    return process


def huddle(port=6400, servers=3, *options, program=HUDDLE):
    """Starts a cluster, and gives a client of its gateway."""
    up = spawn(program, "up", f"--servers={servers}", f"--dir={FOLDER}/{port}", f"--port={port}", *options)
    until("the cluster serves", lambda: Client(port)("DBSIZE") is not None)
    client = Client(port)
    client.process = up
    return client


def redis(port=7000, *options, program=REDIS):
    os.makedirs(f"{FOLDER}/{port}", exist_ok=True)
    process = spawn(program, "--port", port, "--bind", "127.0.0.1", "--save", "", "--dir", f"{FOLDER}/{port}", *options)
    until("Redis serves", lambda: Client(port)("DBSIZE") is not None)
    client = Client(port)
    client.process = process
    return client


def start(*words, gateway=6400, program=HUDDLE, environment=None):
    return spawn(program, *words, f"--gateway=127.0.0.1:{gateway}", environment=environment)


def tool(*words, **options):
    """Runs a tool to its end, and gives its exit code and its output."""
    process = start(*words, **options)
    return process.wait(300), process.output().strip()


def status(follower):
    lines = [line for line in follower.output().splitlines() if '"lag_seconds"' in line and line.endswith("}")]
    return json.loads(lines[-1]) if lines else {}


def caught_up(follower, passes=1):
    """Waits until a follower has ended so many passes, or has exited."""

    def holds():
        now = status(follower)
        return follower.poll() is not None or now.get("state") == "following" and now["passes"] >= passes

    until("the import follows", holds)


def follow(port=7000, *options):
    follower = start("import", f"--from=redis://127.0.0.1:{port}", "--follow", "--json", *options)
    caught_up(follower)
    return follower


def finish(follower):
    """Presses Ctrl-C, and gives the exit code and all output but the status lines."""
    if follower.poll() is None:
        follower.send_signal(signal.SIGINT)
    code = follower.wait(90)
    return code, " | ".join(it for it in follower.output().splitlines() if '"lag_seconds"' not in it)


@atexit.register
def clean():
    for process in STARTED:
        if process.poll() is None:
            process.send_signal(signal.SIGCONT)
            process.terminate()
    for process in STARTED:
        try:
            process.wait(15)
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGKILL)
    shutil.rmtree(FOLDER, ignore_errors=True)


def main(check):
    """`check` returns what went wrong, or nothing."""
    try:
        wrong = check()
    except Exception:
        traceback.print_exc()
        print("the set-up broke")
        sys.exit(2)
    print(wrong or "the promise held")
    sys.exit(1 if wrong else 0)


def redis_cluster(primaries=3, replicas=0, *options):
    """Gives clients of the primaries, and then of replicas of the first of them."""
    nodes = [redis(7000 + n, "--cluster-enabled", "yes", *options) for n in range(primaries + replicas)]
    for n, node in enumerate(nodes):
        node.id = node("CLUSTER", "MYID")
        node("CLUSTER", "SET-CONFIG-EPOCH", n + 1)
        if n < primaries:
            node("CLUSTER", "ADDSLOTSRANGE", 16384 * n // primaries, 16384 * (n + 1) // primaries - 1)
    for node in nodes[1:]:
        node("CLUSTER", "MEET", "127.0.0.1", 7000)
    for node in nodes:
        until("all nodes have met", lambda node=node: all(other.id in node("CLUSTER", "NODES") for other in nodes))
        until("the Redis Cluster serves", lambda node=node: b"cluster_state:ok" in node("CLUSTER", "INFO"))
    for replica, primary in zip(nodes[primaries:], nodes, strict=False):
        replica("CLUSTER", "REPLICATE", primary.id)
        until(
            "a replica has caught up",
            lambda replica=replica: b"master_link_status:up" in replica("INFO", "replication"),
        )
    return nodes


def clock(name):
    """A clock for the one process that is started with its `environment`."""
    from pathlib import Path

    from harness.shim import Lag, Shim

    return Shim(Path(FOLDER) / f"{name}.clock", Lag(0), clock_rate=1.0)

"""What all cases share: a temporary folder, clusters, Redis, clients, waiting, and the exit codes.

A case exits with 1 if its bug shows, with 0 if not, and with 2 if its set-up broke. `fleet.py` has the cluster for
cases that tell its processes apart in the firewall, or read their metrics.
"""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import rig
from harness import client as resp
from harness import waiting
from harness.launcher import Up, page
from rig import Client, within

CONTROL = "--control" in sys.argv
REDIS = os.environ.get("REDIS", "redis-server")
FOLDER = tempfile.mkdtemp()
# What is undone when the case ends, latest first.
AT_END = contextlib.ExitStack()
AT_END.callback(shutil.rmtree, FOLDER, ignore_errors=True)
Client.no_delay = True


def run(check):
    """`check` returns what went wrong, if anything, or else a pair: whether the bug showed, and what it saw."""
    try:
        with AT_END:
            result = check()
        is_wrong, seen = result if isinstance(result, tuple) else (result, result or "nothing went wrong")
        code = int(bool(is_wrong))
    except Exception:
        traceback.print_exc()
        seen, code = "the set-up broke", 2
    sys.stderr.flush()
    print(seen, flush=True)
    os._exit(code)


def main(case, cluster_type=rig.Cluster):
    """Runs a case that is given a cluster to found."""
    cluster = cluster_type(FOLDER)
    AT_END.callback(lambda: cluster.stop(*list(cluster.processes)))
    run(lambda: case(cluster))


class Refused(Exception):
    """An error reply, as `StrictClient` raises it."""


class StrictClient(resp.Client):
    no_delay = True

    def __init__(self, port, database=0, timeout=60):
        super().__init__(f"127.0.0.1:{port}", timeout, self.no_delay)
        if database:
            self("SELECT", database)

    def error(self, text):
        return Refused(text)

    def __call__(self, *words):
        return self.many([words])[0]

    def many(self, commands, raises=True, step=500):
        commands = list(commands)
        replies = [it for at in range(0, len(commands), step) for it in self.pipeline(commands[at : at + step])]
        for reply in replies:
            if raises and isinstance(reply, Refused):
                raise reply
        return replies


def connect(port, timeout=30):
    return resp.Client(f"127.0.0.1:{port}", timeout)


def until(what, holds, seconds=60, gap=0.1):
    """The first true result of `holds`. A lost connection or a refusal counts as a false one."""

    def attempt():
        with contextlib.suppress(OSError, Refused):
            return holds()

    if result := waiting.within(seconds, attempt, gap):
        return result
    raise TimeoutError(f"gave up waiting until {what}")


def spawn(*words, environment=None, **options):
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True} | options
    process = subprocess.Popen(list(map(str, words)), env=os.environ | (environment or {}), **options)
    AT_END.callback(process.kill)
    return process


def spawn_logged(*words, **options):
    """The process's `output()` is what it has printed so far."""
    with tempfile.NamedTemporaryFile(dir=FOLDER, suffix=".log", delete=False) as log:
        process = spawn(*words, stdin=subprocess.DEVNULL, stdout=log, **options)
    process.output = lambda: Path(log.name).read_text(errors="replace").strip()
    return process


def huddle_up(servers, *options, port=6400, through=()):
    up = Up([*through, rig.HUDDLE, "up", "--servers", servers, "--port", port, *options], Path(FOLDER, f"up-{port}"))
    AT_END.callback(up.close)
    return up


def start_redis(port, *options, **how):
    folder = f"{FOLDER}/redis-{port}"
    os.makedirs(folder, exist_ok=True)
    words = "--port", port, "--bind", "127.0.0.1", "--save", "", "--dir", folder, *options
    return spawn(REDIS, *words, stdout=subprocess.DEVNULL, **how)


def redis(cluster, port=7000, *options, environment=None):
    """Starts a Redis, and gives a client of it, of the type that the cluster's clients have."""
    process = start_redis(port, *options, environment=environment)
    client = until("Redis listens", lambda: cluster.client_type(port), 10, 0.05)
    client.process = process
    return client


def pair(servers=9, *options):
    """Gives clients of a new cluster on port 6400, whose processes are in its `up`, and of a new Redis on 6500."""
    start_redis(6500)
    up = huddle_up(servers, *options)
    until("the cluster serves", lambda: connect(6400)("DEL", *range(40)) == 0)
    huddle = connect(6400)
    huddle.up = up
    return huddle, until("Redis listens", lambda: connect(6500))


def start_tool(client, *words, **options):
    return spawn(rig.HUDDLE, *words, f"--gateway={client.address}", **options)


def ended(process):
    output = process.communicate(timeout=120)[0]
    return process.returncode, " | ".join(it for it in output.splitlines() if '"lag_seconds"' not in it)


def tool(client, *words, **options):
    """Runs a tool to its end, and gives its exit code and its output."""
    return ended(start_tool(client, *words, **options))


def ok(client, *words):
    """Repeats a command that sets something until it is confirmed."""
    for _ in range(20):
        reply = client(*words)
        if reply == "OK":
            return
        time.sleep(0.5)
    raise AssertionError((words[:3], reply))


def set_all(client, keys, *words):
    for i in range(0, len(keys), 500):
        replies = set(client.pipeline([("SET", key, *words) for key in keys[i : i + 500]]))
        assert replies == {"OK"}, replies


def existing(client, keys):
    return sum(client("EXISTS", *keys[i : i + 1000]) for i in range(0, len(keys), 1000))


def info(client, name):
    for _ in range(20):
        for line in client("INFO").decode().splitlines():
            if line.startswith(name + ":"):
                return int(line.partition(":")[2])
    raise AssertionError(f"INFO lacks {name}")


def status(client):
    return json.loads(client("HUDDLE.STATUS"))


def metrics(process, timeout=2):
    lines = (page(f"http://{process.http}/metrics", timeout) or "").splitlines()
    pairs = (line.rsplit(" ", 1) for line in lines if line and line[0] != "#")
    return {name.removeprefix("huddle_"): float(value) for name, value in pairs}


def wait_for_mend(client, seconds=60):
    """Waits until a recovery that was just applied has ended."""

    def has_ended():
        status = client.status()
        return status and status["generation"] != "0" and not status["recovery"] and status["coordinator"]["up"]

    assert within(seconds, has_ended), "the recovery didn't end"


def secret(cluster, name, text):
    path = f"{cluster.folder}/{name}"
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
        file.write(text)
    return path


def coordinators_leader(cluster):
    def leads(server):
        with open(f"{cluster.folder}/{server}.log") as log:
            return log.read().rpartition("leads_coordinator=")[2].startswith("true")

    (leader,) = filter(leads, range(3))
    return leader

"""What most cases share: a cluster in a temporary folder, a Redis, the tools, and the exit codes."""

import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback

import rig
from rig import Client

CONTROL = "--control" in sys.argv
Client.no_delay = True
OTHERS = []


def main(case):
    """`case` returns whether the bug showed, and what it saw."""
    folder = tempfile.mkdtemp()
    cluster = rig.Cluster(folder)
    try:
        is_wrong, seen = case(cluster)
        code = int(bool(is_wrong))
    except Exception:
        traceback.print_exc()
        seen, code = "the set-up broke", 2
    for process in OTHERS:
        process.kill()
    cluster.stop(*list(cluster.processes))
    shutil.rmtree(folder, ignore_errors=True)
    sys.stderr.flush()
    print(seen, flush=True)
    os._exit(code)


def spawn(*words, environment=None, **options):
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True} | options
    OTHERS.append(subprocess.Popen(list(map(str, words)), env=os.environ | (environment or {}), **options))
    return OTHERS[-1]


def start_tool(client, *words, **options):
    return spawn(rig.HUDDLE, *words, f"--gateway={client.address}", **options)


def ended(process):
    output = process.communicate(timeout=120)[0]
    return process.returncode, " | ".join(it for it in output.splitlines() if '"lag_seconds"' not in it)


def tool(client, *words, **options):
    """Runs a tool to its end, and gives its exit code and its output."""
    return ended(start_tool(client, *words, **options))


def redis(cluster, port=7000, *options, environment=None):
    folder = f"{cluster.folder}/redis-{port}"
    os.makedirs(folder, exist_ok=True)
    words = "--port", port, "--bind", "127.0.0.1", "--save", "", "--dir", folder, *options
    process = spawn("redis-server", *words, environment=environment, stdout=subprocess.DEVNULL)
    for _ in range(200):
        try:
            client = Client(port)
            client.process = process
            return client
        except OSError:
            time.sleep(0.05)
    raise ConnectionError("Redis doesn't listen")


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

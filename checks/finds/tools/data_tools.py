"""Runs the data tools between a small cluster and Redis.

The cluster, each Redis and each tool has a Unix session of its own, and so its own share of a busy processor.
"""

import json
import signal
import socket
import threading
from pathlib import Path

import case_rig
from case_rig import FOLDER, StrictClient, huddle_up, spawn_logged, start_redis
from harness.shim import Lag, Shim
from rig import HUDDLE


class Client(StrictClient):
    no_delay = False


def until(what, holds, seconds=40):
    return case_rig.until(what, holds, seconds, 0.05)


def once_serving(port):
    until(f"port {port} serves", lambda: Client(port)("DBSIZE") is not None)
    return Client(port)


def huddle(port=6400, servers=3, *options):
    """Starts a cluster, and gives a client of its gateway."""
    up = huddle_up(servers, *options, port=port, through=["setsid"])
    client = once_serving(port)
    client.up = up
    return client


def redis(port=7000, *options):
    process = start_redis(port, *options, start_new_session=True)
    client = once_serving(port)
    client.process = process
    return client


def start(*words, gateway=6400, environment=None):
    return spawn_logged(
        HUDDLE, *words, f"--gateway=127.0.0.1:{gateway}", environment=environment, start_new_session=True
    )


def tool(*words, **options):
    """Runs a tool to its end, and gives its exit code and its output."""
    process = start(*words, **options)
    return process.wait(300), process.output()


def pump(source, target, hold=lambda data: None):
    while data := source.recv(1 << 16):
        hold(data)
        target.sendall(data)


def proxy(port, to, hold):
    """Shows each piece of a request to `hold` before it passes it on."""
    listener = socket.create_server(("127.0.0.1", port))

    def serve():
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", to))
            threading.Thread(target=pump, args=(near, far, hold), daemon=True).start()
            threading.Thread(target=pump, args=(far, near), daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()


def export_beside_a_flush(target, passed_bytes, *options):
    """Exports to port 6600, and flushes that once so many bytes have gone there. Gives the exit code and the output."""
    sent, flushes, lock = 0, [], threading.Lock()

    def hold(data):
        nonlocal sent
        with lock:
            if sent >= passed_bytes and not flushes:
                flushes.append((target("DBSIZE"), target("FLUSHALL")))
            sent += len(data)

    proxy(7001, 6600, hold)
    ending = tool("export", "--to=redis://127.0.0.1:7001", "--connections=1", *options)
    [(keys, reply)] = flushes
    assert keys > 0 and reply == "OK", flushes
    return ending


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
    return Shim(Path(FOLDER) / f"{name}.clock", Lag(0), clock_rate=1.0)

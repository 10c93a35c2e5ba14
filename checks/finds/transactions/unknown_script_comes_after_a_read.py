#!/usr/bin/env python3
"""A script that ended as UNKNOWN takes effect after its connection's later GET of a key that it wrote undeclared.

The gateway's links to the cell's leader stall, and lose nothing. They catch up just after the GET has been answered.
The gateway has --deadline-ms 500, only so that the stall can be short. The control declares the key.
With `--select` the script declares the name, and writes it in database 1. That form must pass too."""

import contextlib
import socket
import sys
import threading
import time

import rig
from case_rig import CONTROL, main
from rig import Client, Error


def proxy(port, target, is_open):
    def pump(source, sink, is_gated):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if is_gated:
                    is_open.wait()
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_WR)

    def accept(listener):
        while True:
            near, _ = listener.accept()
            try:
                far = socket.create_connection(("127.0.0.1", target))
            except OSError:
                near.close()
                continue
            for a, b in (near, far), (far, near):
                a.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=pump, args=(a, b, a is near), daemon=True).start()

    is_open.set()
    threading.Thread(target=accept, args=(socket.create_server(("127.0.0.1", port)),), daemon=True).start()


def case(cluster):
    links, cluster.options = [threading.Event() for _ in range(3)], ["--founders", 3]
    for i in range(3):
        proxy(21000 + i, rig.BASE_PORT + 2 * i, links[i])
        cluster.start(i, extra=["--advertise", f"127.0.0.1:{21000 + i}"])
    cluster.tool("init", "--seeds", cluster.seeds(range(3)), timeout=60).check_returncode()
    other = cluster.gateway(range(3))
    other.wait_for_cells(1)
    port = cluster.gateway(range(3), "--deadline-ms", 500).port
    unknown, late, database = 0, 0, int("--select" in sys.argv and not CONTROL)
    script = f"redis.call('SELECT', {database}) return redis.call('SET', ARGV[1], ARGV[2])"
    other("SELECT", database)
    for n in range(12):
        client, key = Client(port), f"k{n}"
        keys = [1, key] if CONTROL or database else [0]
        assert rig.within(
            20, lambda client=client, keys=keys, key=key: client("EVAL", script, *keys, key, "old") == "OK"
        )
        link = links[rig.roles(other, 0)[0]]
        # It reads the key at once, and then computes for a moment. The link stalls in that moment.
        slow = script.replace("return", "if redis.call('GET', ARGV[1]) then for i = 1, 2e7 do end end return")
        client.send_all([["EVAL", slow, *keys, key, "new"]])
        time.sleep(0.025)
        link.clear()
        first = client.read()
        client("SELECT", database)
        second = client("GET", key)
        link.set()
        time.sleep(1.5)
        third = other("GET", key)
        print(f"EVAL: {first}; GET on its connection: {second}; afterwards: {third}")
        if isinstance(first, Error) and first.startswith("UNKNOWN"):
            unknown, late = unknown + 1, late + (second == b"old" and third == b"new")
    assert unknown, "no script ended as UNKNOWN"
    return late, f"{late} of {unknown} UNKNOWN scripts took effect after their connection's later GET of the key"


main(case)

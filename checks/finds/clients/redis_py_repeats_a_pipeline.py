#!/usr/bin/env python3
"""Default redis-py sends a pipeline again after 5 s, and its first write is applied twice.

The pipeline is an INCR and 70 MB of slow scripts, which take too long to send. With `--late`, it is an INCR and a
command of 7 s, which a proxy holds back until the INCR has been answered. With `--no-disk`, the gateway has no folder
for temporary files. With `--async`, the client is `redis.asyncio`. With `--hiredis`, it has that parser, which
gives the gateway's reason only in its log. The control has no timeout.
"""

import asyncio
import contextlib
import io
import logging
import os
import socket
import sys
import threading
from pathlib import Path

# redis-py takes hiredis if it can import it.
if "--hiredis" in sys.argv:
    sys.path.append(str(Path(__file__).parents[3] / "target/stock/hiredis"))
else:
    sys.modules["hiredis"] = None

import redis
import redis.asyncio
from case_rig import CONTROL, FOLDER, main

OPTIONS = {"socket_timeout": None} if CONTROL else {}
LONG_COMMAND = b"*3\r\n$14\r\nHUDDLE.HOTKEYS"


def start_proxy(port):
    listener = socket.create_server(("127.0.0.1", 0))

    def carry_requests(near, far, answered):
        with contextlib.suppress(OSError):
            while data := near.recv(1 << 16):
                first, *rest = data.partition(LONG_COMMAND)
                answered.clear(), far.sendall(first)
                if rest[0]:
                    answered.wait(), far.sendall(b"".join(rest))

    def carry_replies(near, far, answered):
        with contextlib.suppress(OSError):
            while data := far.recv(1 << 16):
                answered.set(), near.sendall(data)

    def serve():
        while True:
            ends = listener.accept()[0], socket.create_connection(("127.0.0.1", port)), threading.Event()
            for carry in carry_requests, carry_replies:
                threading.Thread(target=carry, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return listener.getsockname()[1]


def call(port, ends):
    library = redis.asyncio if "--async" in sys.argv else redis
    pipeline = library.Redis(host="127.0.0.1", port=port, **OPTIONS).pipeline(transaction=False).incr("once")
    if "--late" in sys.argv:
        pipeline.execute_command("HUDDLE.HOTKEYS", 7, 1)
    else:
        for _ in range(7000):
            pipeline.eval("for i = 1, 2e7 do end return redis.call('INCR', KEYS[1])", 1, "n", "x" * 10_000)
    logging.basicConfig(stream=(log := io.StringIO()))
    try:
        replies = pipeline.execute()
        ends.append(f"gave {(asyncio.run(replies) if library is redis.asyncio else replies)[0]}")
    except redis.RedisError as error:
        ends.append(f"raised {error}" + (f" and logged {log.getvalue()!r}" if "--hiredis" in sys.argv else ""))


def case(cluster):
    assert ("--hiredis" in sys.argv) == redis.utils.HIREDIS_AVAILABLE
    client, ends = cluster.found(3), []
    if "--no-disk" in sys.argv:
        os.environ["TMPDIR"] = f"{FOLDER}/absent"
    gateway = cluster.gateway(range(3))
    assert gateway("SET", "once", 0) == "OK"
    port = start_proxy(gateway.port) if "--late" in sys.argv else gateway.port
    caller = threading.Thread(target=call, args=(port, ends), daemon=True)
    caller.start(), caller.join(20)
    count, end = int(client("GET", "once")), ends[0] if ends else "still runs"
    expected = "gave 1" if "--late" in sys.argv else "UNKNOWN" if "--no-disk" in sys.argv else "still runs"
    return count != 1 or expected not in end, f"the INCR was applied {count} times, and the call {end}"


main(case)

#!/usr/bin/env python3
"""After a lost reply, `--follow` still undoes a client's delete, if the key's earlier expiry has passed (349, E13).

A session with 3 s left is renewed in Redis for an hour. The import's write is applied, but its link to the gateway
hangs for 4 s and breaks. Meanwhile a client deletes the session in Huddle. With --replace the import has that option,
and the client writes a new value instead. In the control the session had ten minutes left.
"""

import contextlib
import socket
import sys
import threading
import time

from case_rig import CONTROL, run
from data_tools import caught_up, finish, huddle, redis, start, until

REPLACES = "--replace" in sys.argv


def proxy(port, is_armed, may_break):
    """Once armed, it passes one write on, withholds the reply, and then breaks that connection."""
    listener = socket.create_server(("127.0.0.1", port))

    def pump(source, target, is_hung):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if is_hung.is_set():
                    may_break.wait()
                    break
                if is_armed.is_set() and b"\r\nreplace\r\n" in data:
                    is_armed.clear()
                    is_hung.set()
                target.sendall(data)
        for end in source, target:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def accept():
        while True:
            near, is_hung = listener.accept()[0], threading.Event()
            far = socket.create_connection(("127.0.0.1", 6400))
            for ends in (near, far), (far, near):
                threading.Thread(target=pump, args=(*ends, is_hung), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()


def check():
    cluster, source, is_armed, may_break = huddle(), redis(), threading.Event(), threading.Event()
    proxy(8000, is_armed, may_break)
    source("SET", "other", 1)
    options = ["--replace"] * REPLACES
    follower = start("import", "--from=redis://127.0.0.1:7000", "--follow", "--json", *options, gateway=8000)
    caught_up(follower)
    source("SET", "session", "ann", "EX", 600 if CONTROL else 3)
    until("it is copied", lambda: cluster("EXISTS", "session"))
    is_armed.set()
    assert source("EXPIRE", "session", 3600) == 1
    until("the renewal is copied", lambda: cluster("TTL", "session") > 3000)
    assert cluster("SET", "session", "bob") == "OK" if REPLACES else cluster("DEL", "session") == 1
    time.sleep(4)
    may_break.set()
    time.sleep(2)
    code, output = finish(follower)
    value = cluster("GET", "session")
    print(f"exit code {code}: {output[-200:]}")
    if value == b"ann":
        return f"the client's confirmed {'SET' if REPLACES else 'DEL'} was undone, and the import exited with {code}"


run(check)

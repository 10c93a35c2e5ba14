"""A named cluster for the operator's tools, and a slow link."""

import json
import queue
import socket
import threading
import time
from pathlib import Path

from case_rig import StrictClient, spawn_logged, status, until
from fleet import Fleet
from harness.namespaces import nft
from rig import HUDDLE


class Cluster(Fleet):
    def __init__(self, founders, *options, base=7000, spares=0):
        super().__init__(base)
        name = f"--cluster=c{base}"
        self.start_founders(founders, name, "--threads=1", *options, init_options=[name, "--seeds", self.peer(0)])
        until("server 0 has joined", lambda: "Member" in self.affiliation(0))
        self.id = f"{self.affiliation(0)['Member']:016x}"
        for n in range(spares):
            self.start(founders + n)
        self.start_gateway()
        self.wait_healthy()

    def affiliation(self, n):
        return json.loads(Path(self.folder(n), "identity").read_text().splitlines()[0])["affiliation"]

    def client(self, gateway=0, **options):
        return StrictClient(self.port(gateway), **options)

    def status(self, gateway=0):
        return status(self.client(gateway))

    def wait_healthy(self, seconds=60):
        def holds():
            now = self.status()
            cells = [it for it in now["cells"] if it["stage"] != "removed"]
            return all(it["health"] == "healthy" and it["stage"] != "new" for it in cells) and now["coordinator"]["up"]

        until("the cluster is healthy", holds, seconds)
        for n in range(len(self.gateways)):
            until("a gateway serves", lambda n=n: self.client(n)("EXISTS", *range(50)) is not None, seconds)

    def begin(self, *words):
        return spawn_logged(HUDDLE, *words)

    def run(self, *words, seconds=170):
        process = self.begin(*words)
        return process.wait(seconds), process.output()

    def tool(self, *words, gateway=0, **options):
        """Runs a command through a gateway, and gives its exit code and its output."""
        return self.run(*words, f"--gateway=127.0.0.1:{self.port(gateway)}", **options)


def slow_link(group, ports, seconds):
    """Delays what the processes of one group send to these ports, on new connections, by `seconds(port)`."""

    def carry(source, target, delay):
        waiting = queue.Queue()

        def deliver():
            try:
                while (piece := waiting.get())[1]:
                    while time.monotonic() < piece[0] + delay():
                        time.sleep(0.002)
                    target.sendall(piece[1])
                target.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

        threading.Thread(target=deliver, daemon=True).start()
        try:
            while data := source.recv(1 << 16):
                waiting.put((time.monotonic(), data))
        except OSError:
            pass
        waiting.put((0, b""))

    def serve(listener, port):
        while True:
            near = listener.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", port))
            except OSError:
                near.close()
                continue
            for end in near, far:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=carry, args=(near, far, lambda: seconds(port)), daemon=True).start()
            threading.Thread(target=carry, args=(far, near, lambda: 0), daemon=True).start()

    for port in ports:
        threading.Thread(
            target=serve, args=(socket.create_server(("127.0.0.1", port + 10000)), port), daemon=True
        ).start()
    rules = "".join(f"meta skgid {group} tcp dport {port} redirect to :{port + 10000}; " for port in ports)
    nft(f"table ip slow {{ chain out {{ type nat hook output priority 0; {rules} }}; }}")

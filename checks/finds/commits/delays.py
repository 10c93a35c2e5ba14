"""A cluster behind proxies that can delay a connection."""

import contextlib
import socket
import threading
import time

import rig


class Delay:
    """Proxies that lose and reorder nothing. A connection that carries `marker` stalls until its server is released."""

    def __init__(self, marker):
        self.marker, self.go = marker, {}

    def release(self, *servers):
        for server in servers:
            self.go[server].set()

    def serve(self, server, port, target):
        go = self.go[server] = threading.Event()
        listener = socket.create_server(("127.0.0.1", port))

        def accept():
            while True:
                near, _ = listener.accept()
                try:
                    far = socket.create_connection(("127.0.0.1", target))
                except OSError:
                    near.close()
                    continue
                for a, b in (near, far), (far, near):
                    a.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.pump, args=(a, b, go if a is near else None), daemon=True).start()

        threading.Thread(target=accept, daemon=True).start()

    def pump(self, source, sink, go):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if go and self.marker in data:
                    go.wait()
                sink.sendall(data)
        # A hang-up comes a little after the data, as it was sent.
        time.sleep(0.5)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_WR)


def found_behind(cluster, delay, servers):
    """Founds a cluster whose data ports are behind the proxies."""
    cluster.options = ["--founders", servers]
    for i in range(servers):
        delay.serve(i, 21000 + i, rig.BASE_PORT + 2 * i)
        cluster.start(i, extra=["--advertise", f"127.0.0.1:{21000 + i}"])
    cluster.tool("init", "--seeds", cluster.seeds(range(3)), timeout=40).check_returncode()
    client = cluster.gateway(range(servers))
    client.wait_for_cells(servers // 3)
    return client

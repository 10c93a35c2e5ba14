"""A cluster whose processes have one thread each, and keys of a chosen cell."""

from case_rig import connect, until
from fleet import Fleet


class Cluster(Fleet):
    def __init__(self, servers, server_options=(), gateway_options=()):
        super().__init__()
        self.start_founders(
            servers, "--threads=1", *server_options, init_options=["--seeds", self.peer(0), "--timeout=60"]
        )
        self.start_gateway(0, "--threads=1", *gateway_options, seeds=3)
        for process in self.servers + self.gateways:
            until(f"{process} is ready", lambda process=process: self.ready(process), gap=0.05)

    def client(self):
        return connect(self.port(), 20)


def keys_by_cell(client, prefix, count=400):
    """Names of absent keys, by their home."""
    names, found = [f"{prefix}{number}" for number in range(count)], {}
    assert client("MSET", *(word for name in names for word in (name, ""))) == "OK"
    for name, owner in zip(names, client("HUDDLE.LOCATE", *names), strict=False):
        found.setdefault(owner, []).append(name)
    assert client("DEL", *names) == count
    return found

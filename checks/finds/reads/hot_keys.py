"""A cluster, and a crowd that makes keys of one `{tag}` hot."""

import subprocess

from case_rig import connect, metrics, spawn, until
from fleet import Fleet


class Cluster(Fleet):
    def __init__(self, servers=12):
        super().__init__()
        self.start_founders(servers, "--threads=1", init_options=["--seeds", self.seeds(3)])
        self.start_gateway(0, "--threads=2")
        self.start_gateway(1, "--threads=1", "--reads=leader")
        for n in 0, 1:
            until("it serves", lambda n=n: connect(self.port(n))("DEL", *range(40)) == 0)
        self.client = connect(self.port())

    def crowd(self, clients, *words, gateway=0):
        options = "-p", self.port(gateway), "-c", clients, "-n", 10**9
        return spawn("redis-benchmark", *options, *words, stdout=subprocess.DEVNULL)

    def looks(self):
        return int(sum(metrics(it).get("server_looks_total", 0) for it in self.servers))

    def heat(self, keys):
        """They must be being written. A half busy server turns them hot, which takes help on four cores."""
        bits, before = keys[0] + ":bits", self.looks()
        self.client("SETRANGE", bits, 1 << 22, "x")
        readers = self.crowd(30, "MGET", *keys)
        helpers = self.crowd(1, "BITPOS", bits, 1, gateway=1), self.crowd(30, "MGET", *keys, gateway=1)
        until("the keys are hot", lambda: self.looks() > before + 500, 40, 0.5)
        for it in helpers:
            it.kill()
        return readers
